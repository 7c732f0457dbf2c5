# A paused node made a full cluster report `directory_unavailable`

**Found by** `TestConfigurations/three_nodes_two_buddies`, in one run. It permits that code only where a coordinator can fail.

**How it showed.** A node continued after a freeze of 3.5 s. Within 120 ms, 12 creates got `directory_unavailable`, although etcd was healthy. The creates before them got `no_capacity`.

**Cause.** A gateway tries several nodes, and reported the last refusal. Two nodes had no second buddy. The third had no current answer from etcd, probably because a request had timed out during its freeze; the logs do not show that.

**Fix.** A node's `directory_unavailable` no longer replaces another node's refusal, because a node checks its connection to the directory before its capacity. It costs nothing.

**Test.** `internal/gateway/router/testdata/refusals`.
