// The chart and the table of recent events.
import { createElement, createShape, getElement, updateChildren } from "./dom.js";
import { formatCause, formatCount, formatDuration, formatIdentifier, formatTime } from "./format.js";
import { renderRows } from "./sorting.js";

const minuteMilliseconds = 60_000;
// Coordinates in pixels. Pauses are plotted above one row for each other kind.
const plot = { left: 56, right: 8, top: 8, bottom: 108, axis: 176 };
const minWidthOfThreeTicks = 450;
const rowPositions = { failover: 122, move: 122, departure: 122, outage: 154, repair: 138, rebuild: 138, cache_loss: 138, failure: 154, interruption: 154, stall: 154, refusal: 154, throttle: 154 };

/**
 * Maps 10 ms to 10 s onto the plot's height logarithmically, and clamps the rest.
 * @param {number} seconds
 */
function getY(seconds) {
  const fraction = Math.min(Math.max((Math.log10(seconds) + 2) / 3, 0), 1);
  return plot.bottom - fraction * (plot.bottom - plot.top);
}

/**
 * @param {ClusterEvent} event
 * @param {(time: number) => number} getX
 */
function createMarker(event, getX) {
  const time = Date.parse(event.time);
  const x = getX(time);
  const description = `${formatTime(time)} ${event.kind} ${formatCause(event)}\ncount ${event.session_count}, longest ${formatDuration(event.max_seconds)}`;
  const marker = createShape("g", { class: event.kind }, createShape("title", {}, description));
  if (event.kind === "pause") {
    const y = getY(event.max_seconds);
    marker.append(createShape("line", { class: "pause", x1: x, x2: x, y1: y, y2: plot.bottom }), createShape("circle", { cx: x, cy: y, r: 3.5 }));
  } else {
    const startX = getX(time - event.max_seconds * 1000);
    marker.append(createShape("rect", { x: startX - 3, y: rowPositions[event.kind] - 5, width: x - startX + 6, height: 10, rx: 2 }));
  }
  return marker;
}

/** @param {Snapshot} snapshot */
export function renderTimeline({ time, events }) {
  const chart = getElement("timeline");
  const right = chart.clientWidth - plot.right;
  const endTime = Date.parse(time);
  const minuteCount = Math.max(1, Math.ceil((endTime - Date.parse(events.at(-1)?.time ?? time)) / minuteMilliseconds));
  const span = minuteCount * minuteMilliseconds;
  /** @param {number} eventTime */
  const getX = (eventTime) => right - Math.min(Math.max((endTime - eventTime) / span, 0), 1) * (right - plot.left);
  /** @type {(label: string, y: number, className?: string) => SVGElement[]} */
  const createGridLine = (label, y, className = "") => [
    createShape("line", { class: className, x1: plot.left, x2: right, y1: y, y2: y }),
    createShape("text", { x: plot.left - 8, y: y + 4, "text-anchor": "end" }, label),
  ];
  /** @type {(tickTime: number, anchor: string) => SVGElement} */
  const createTick = (tickTime, anchor) => createShape("text", { x: getX(tickTime), y: plot.axis, "text-anchor": anchor }, formatTime(tickTime));
  updateChildren(chart, [
    ...[0.025, 0.1, 0.5].flatMap((seconds) => createGridLine(formatDuration(seconds), getY(seconds))),
    ...createGridLine("3 s limit", getY(3), "down"),
    ...createGridLine("moved", rowPositions.move),
    ...createGridLine("repaired", rowPositions.repair),
    ...createGridLine("failed", rowPositions.failure),
    createTick(endTime - span, "start"),
    ...(right > minWidthOfThreeTicks ? [createTick(endTime - span / 2, "middle")] : []),
    createTick(endTime, "end"),
    ...events.map((event) => createMarker(event, getX)),
  ]);
}

/** @param {ClusterEvent[]} digest */
export function renderEvents(digest) {
  const rows = digest.map((event, index) => {
    const duration = event.max_seconds > 0 ? formatDuration(event.max_seconds) : "–";
    const cells = [formatTime(Date.parse(event.time)), formatIdentifier(event.kind), formatCause(event), formatCount(event.session_count), duration];
    const row = createElement("tr", event.kind, ...cells.map((text) => createElement("td", "", text)));
    row.id = ["event", index, event.kind, event.cause, event.peer].join("/");
    return { element: row, keys: [Date.parse(event.time), -index, formatCause(event), event.session_count, event.max_seconds] };
  });
  if (rows.length === 0) {
    rows.push({ element: createElement("tr", "", Object.assign(createElement("td", "", "No events in the last 10 minutes"), { colSpan: 5 })), keys: [] });
  }
  renderRows("events", rows);
}
