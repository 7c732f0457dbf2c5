// Polls the cluster's state while the page is visible, and renders it.
import { createElement, getElement } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatPercent, formatQuantity, formatTime } from "./format.js";
import { renderDetail, renderMembers } from "./members.js";
import { renderEvents, renderTimeline } from "./timeline.js";

const pollIntervalMilliseconds = 1000;
const requestTimeoutMilliseconds = 15_000;
const filterInput = /** @type {HTMLInputElement} */ (getElement("filter"));

/** @type {Snapshot | undefined} */
let snapshot;
let selectedKey = "";

/**
 * @param {string} label
 * @param {string} value
 * @param {string} note
 */
function createFigure(label, value, note, className = "") {
  const content = createElement("dd", "", createElement("strong", className, value), createElement("small", "", note));
  return createElement("div", "panel", createElement("dt", "", label), content);
}

/** @param {Snapshot} snapshot */
function renderSummary({ nodes, total, events, warnings }) {
  /** @param {ClusterEvent["kind"]} kind */
  const countSessions = (kind) => events.reduce((sum, event) => sum + (event.kind === kind ? event.session_count : 0), 0);
  const pauses = events.filter((event) => event.kind === "pause").map((event) => event.max_seconds);
  const longestPause = Math.max(...pauses);
  const readyCount = nodes.filter((node) => node.state === "ready").length;
  const rackCount = new Set(nodes.flatMap((node) => node.rack ?? [])).size;
  const protection = total.owned > 0 ? formatPercent(total.owned - total.repairing, total.owned) : "–";
  const failedCount = countSessions("failure");
  getElement("summary").replaceChildren(
    createFigure("Ready nodes", formatCount(readyCount), `of ${formatCount(nodes.length)} in ${formatQuantity(rackCount, "rack")}`),
    createFigure("Streams", formatCount(total.streams), `headroom ${formatCount(total.headroom)}`),
    createFigure("Sessions", formatCount(total.owned), `${formatBytes(total.held_bytes)} of ${formatBytes(total.memory_bytes)}`),
    createFigure("Fully protected", protection, `${formatCount(total.repairing)} repairing, ${formatBytes(total.repair_backlog_bytes)}`, total.repairing > 0 ? "repairing" : "healthy"),
    createFigure("Recent failovers", formatCount(countSessions("failover")), `${formatQuantity(failedCount, "session")} failed on nodes`, failedCount > 0 ? "down" : ""),
    createFigure("Longest recent pause", pauses.length > 0 ? formatDuration(longestPause) : "–", `of ${formatQuantity(countSessions("pause"), "pause")}`, longestPause > 3 ? "down" : ""),
  );
  getElement("warnings").replaceChildren(...warnings.map((warning) => createElement("li", "", warning)));
}

function renderPage() {
  if (!snapshot) return;
  renderTimeline(snapshot);
  renderSummary(snapshot);
  renderEvents(snapshot.events);
  renderMembers(snapshot, filterInput.value);
  renderDetail(snapshot, selectedKey);
}

/**
 * @param {boolean} isLive
 * @param {string} message
 */
function renderConnection(isLive, message) {
  document.body.classList.toggle("stale", !isLive);
  Object.assign(getElement("connection"), { className: isLive ? "healthy" : "down", textContent: message });
}

async function refreshSnapshot() {
  const response = await fetch("v1/overview", { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
  if (!response.ok) throw new Error(await response.text());
  /** @type {Snapshot} */
  const received = await response.json();
  if (received.time !== snapshot?.time) {
    snapshot = received;
    renderPage();
  }
  renderConnection(true, `Updated ${formatTime(Date.parse(received.time))}`);
}

async function pollSnapshots() {
  if (!document.hidden) await refreshSnapshot().catch((error) => renderConnection(false, `Not updating: ${error.message}`));
  setTimeout(pollSnapshots, pollIntervalMilliseconds);
}

/** @param {string} key */
function selectMember(key) {
  selectedKey = key;
  if (snapshot) renderDetail(snapshot, selectedKey);
}

// A render between press and release suppresses the click, so the press selects too.
for (const type of ["mousedown", "click"]) {
  document.addEventListener(type, ({ target }) => {
    const button = target instanceof Element && target.closest(".card, .cell");
    if (button) selectMember(button.id);
  });
}
document.addEventListener("keydown", ({ key }) => key === "Escape" && selectMember(""));
getElement("detail-close").addEventListener("click", () => selectMember(""));
filterInput.addEventListener("input", renderPage);
window.addEventListener("resize", renderPage);
pollSnapshots();
