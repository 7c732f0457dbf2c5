// Polls the cluster's state while the page is visible.

const pollIntervalMilliseconds = 1000;
// A running server answers within 500 ms, if only with 202.
const requestTimeoutMilliseconds = 2000;
// A collection that takes longer means that many members are silent.
const collectionTimeoutMilliseconds = 5000;

/**
 * @param {(snapshot: Snapshot) => void} onSnapshot
 * @param {(reason: string) => void} onOutdated called while the last snapshot is not current
 */
export function pollSnapshots(onSnapshot, onOutdated) {
  let receivedAt = Date.now();
  const checkAge = () => {
    if (Date.now() - receivedAt > collectionTimeoutMilliseconds) onOutdated("the members' reports are overdue");
  };

  /** Returns the delay until the next request. */
  async function requestSnapshot() {
    try {
      const response = await fetch("v1/overview", { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
      if (response.status === 202) {
        checkAge();
        return 0;
      }
      if (!response.ok) throw new Error(await response.text());
      onSnapshot(await response.json());
      receivedAt = Date.now();
    } catch (error) {
      onOutdated(`the server of this page, ${location.host}, does not answer (${error instanceof Error ? error.message : error})`);
    }
    return pollIntervalMilliseconds;
  }

  async function pollOnce() {
    setTimeout(pollOnce, document.hidden ? pollIntervalMilliseconds : await requestSnapshot());
  }

  document.addEventListener("visibilitychange", checkAge);
  pollOnce();
}
