// The verdict and the figures at the top.
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatPercent, formatQuantity } from "./format.js";

/**
 * @param {Snapshot["health"] | "unknown"} health
 * @param {string[]} warnings
 */
export function renderVerdict(health, warnings) {
  const heading = { healthy: "Healthy", degraded: "Degraded", critical: "Critical", unknown: "Not updating" }[health];
  document.title = `${heading} · Tandem`;
  document.body.dataset.health = health;
  updateChildren(getElement("health"), [new Text(heading)]);
  updateChildren(getElement("warnings"), warnings.map((warning) => Object.assign(createElement("li", "", warning), { id: `warning/${encodeURIComponent(warning)}` })));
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
function createProtectionFigure({ health, total, event_totals }) {
  const failedCount = event_totals.failure.count;
  const sessionCount = total.owned + failedCount;
  let className = health === "healthy" ? "healthy" : "";
  if (total.repairing > 0) className = "repairing";
  if (failedCount > 0) className = "down";
  const share = sessionCount > 0 ? formatPercent(total.owned - total.repairing, sessionCount) : "–";
  return createFigure("Fully protected", share, `${formatCount(total.repairing)} repairing, ${formatCount(failedCount)} failed`, className);
}

/** @param {Snapshot} snapshot */
export function renderSummary(snapshot) {
  const { total, event_totals: { failover, pause, refusal } } = snapshot;
  const nodes = snapshot.nodes.filter((node) => node.state !== "drained");
  const readyCount = nodes.filter((node) => node.state === "ready").length;
  const rackCount = new Set(nodes.map((node) => node.rack)).size;
  const lacksMemory = nodes.some((node) => node.exhausted?.includes("memory"));
  updateChildren(getElement("summary"), [
    createFigure("Ready nodes", formatCount(readyCount), `of ${formatCount(nodes.length)} in ${formatQuantity(rackCount, "rack")}`),
    createFigure("Streams", formatCount(total.streams), lacksMemory ? "limited by memory" : `headroom ${formatCount(total.headroom)}`),
    createFigure("Sessions", formatCount(total.owned), `${formatPercent(total.reserved_bytes, total.memory_bytes)} of ${formatBytes(total.memory_bytes)} reserved`),
    createProtectionFigure(snapshot),
    createFigure("Refused requests", formatCount(refusal.count), "in 10 minutes", refusal.count > 0 ? "down" : ""),
    createFigure("Longest pause", pause.count > 0 ? formatDuration(pause.max_seconds) : "–", `${formatQuantity(failover.count, "failover")} in 10 minutes`, pause.max_seconds > 3 ? "down" : ""),
  ]);
}
