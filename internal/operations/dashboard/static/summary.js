// The verdict and the figures at the top.
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatHeadroom, formatPercent, formatQuantity, formatQueueWait } from "./format.js";

/**
 * @param {Snapshot["health"] | "unknown"} health
 * @param {string[]} warnings
 * @param {string[]} notes
 */
export function renderVerdict(health, warnings, notes) {
  const heading = { healthy: "Healthy", degraded: "Degraded", critical: "Critical", unknown: "Not updating" }[health];
  document.title = `${heading} · Tandem`;
  document.body.dataset.health = health;
  updateChildren(getElement("health"), [new Text(heading)]);
  for (const [id, texts] of Object.entries({ warnings, notes })) {
    updateChildren(getElement(id), texts.map((text) => Object.assign(createElement("li", "", text), { id: `${id}/${encodeURIComponent(text)}` })));
  }
}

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
function createProtectionFigure({ health, total, event_totals, nodes, omitted_cells }) {
  const failedCount = event_totals.failure.count;
  const protectedCount = total.protected ?? 0;
  const sessionCount = protectedCount + total.repairing + failedCount;
  let className = health === "healthy" ? "healthy" : "";
  if (total.repairing > total.deferred) className = "repairing";
  if (failedCount > 0) className = "down";
  // No node counts a session whose replicas are all unreachable.
  const isUpperBound = omitted_cells !== undefined || nodes.some((node) => node.state === "unreachable");
  const share = sessionCount > 0 ? `${isUpperBound ? "≤ " : ""}${formatPercent(protectedCount, sessionCount)}` : "–";
  const idleNote = total.deferred > 0 ? `, ${formatCount(total.deferred)} idle with two logs` : "";
  return createFigure("Fully protected", share, `${formatCount(total.repairing - total.deferred)} repairing, ${formatCount(failedCount)} failed${idleNote}`, className);
}

/** @param {Snapshot["event_totals"]} totals */
function createPauseFigure({ failover, pause, stall }) {
  const limitSeconds = 3;
  let longest = pause.count > 0 ? formatDuration(pause.max_seconds) : "–";
  // The length of a stall is known only at its end.
  if (stall.count > 0 && pause.max_seconds <= limitSeconds) longest = `over ${limitSeconds} s`;
  return createFigure("Longest pause", longest, `${formatQuantity(failover.count, "failover")} in 10 minutes`, stall.count > 0 || pause.max_seconds > limitSeconds ? "down" : "");
}

/** @param {NonNullable<Snapshot["store"]>} store */
function createStoreFigure({ available, objects, bytes }) {
  return createFigure("Store", available ? formatBytes(bytes) : "down", formatQuantity(objects, "object"), available ? "" : "down");
}

/** @param {Snapshot} snapshot */
export function renderSummary(snapshot) {
  const { total, omitted_cells, event_totals: { refusal, throttle } } = snapshot;
  const scope = omitted_cells ? `, without ${omitted_cells.join(", ")}` : "";
  const nodes = snapshot.nodes.filter((node) => node.state !== "drained");
  const readyCount = nodes.filter((node) => node.state === "ready").length;
  const rackCount = new Set(nodes.map((node) => node.rack)).size;
  let refusalClass = throttle.count > 0 ? "throttle" : "";
  if (refusal.count > 0) refusalClass = "down";
  updateChildren(getElement("summary"), [
    createFigure(`Ready nodes${scope}`, formatCount(readyCount), `of ${formatCount(nodes.length)} in ${formatQuantity(rackCount, "rack")}`),
    createFigure(`Streams${scope}`, formatCount(total.streams), `headroom ${formatHeadroom(total)}`),
    createFigure(`Sessions${scope}`, formatCount(total.owned), `${formatPercent(total.reserved_bytes, total.memory_bytes)} of ${formatBytes(total.memory_bytes)} reserved`),
    createProtectionFigure(snapshot),
    ...(total.queue ? [createFigure("Queued requests", formatCount(total.queue.count), formatQueueWait(total.queue), "degraded")] : []),
    createFigure("Refused requests", formatCount(refusal.count + throttle.count), `in 10 minutes, ${formatCount(throttle.count)} with 429`, refusalClass),
    createPauseFigure(snapshot.event_totals),
    ...(snapshot.store ? [createStoreFigure(snapshot.store)] : []),
  ]);
}
