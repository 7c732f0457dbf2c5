# An idle session waits for etcd if its standby has failed (open)

**Found by** an independent model-run check of the core.

**How it shows.** Two of three coordinators and one node crash. Idle sessions whose standby was on that node answer `session_unavailable` until etcd recovers, although owner and buddy are healthy.

**Cause.** The standby has a vote, which only its acknowledgement or a new epoch ends (rule 24).

**Why it is not fixed.** Owner and buddy cannot tell this run from a second one. There they are cut off from the standby and from etcd's majority. The standby takes over, runs a turn for another gateway, hands the session to other nodes and then crashes. In both runs the pair sees no quorum, and a standby that is gone. Running a turn in the first means running it in the second, which gives the session two owners and two different streams. Even certainty about the standby's death does not help. `TestStandbyCompetesWithMembers` shows the fork when commits ignore the vote.

| Option | Verdict |
|---|---|
| Give standbys no vote | Two crashes would again lose idle sessions. A wait is the lesser harm. |
| End the votes when etcd stops answering | Covers only a standby that fails later, and lets two crashes during the outage lose sessions. |
| Let the standby take over only from crashed members | The pair could run a turn and then crash. The standby would continue from the turn before, without an error. |
| Serve only replays and statuses | They may be those of a fenced owner, or of a session that has been deleted. |
| A fourth node as a witness, whose consent a takeover needs and which can also end the vote | Sound, but a new role in the record, in placement and in the upgrade path, and no help with three nodes. Not built. |

Running streams are not affected, nor is [the `done` event](bug-loss-after-done.md) of a turn whose standby fails.

**Test.** `dead_standby_without_quorum`, as an expected failure.
