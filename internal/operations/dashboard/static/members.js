// Racks, nodes, gateways and the details of the selected member.
import { createElement, getElement } from "./dom.js";
import { formatBytes, formatIdentifier, formatPercent, formatQuantity } from "./format.js";

// With more matching nodes than this, each is a small cell instead of a card.
const maxCardCount = 48;

/** @param {Member} member */
function getKey(member) {
  return `${member.kind}/${member.name}`;
}

/**
 * Returns the CSS class and the label of the member's most severe condition.
 * @param {Member} member
 * @returns {[string, string]}
 */
function getCondition({ kind, state, load }) {
  if (!load || state === "engine_stuck") return ["down", formatIdentifier(state)];
  if (state === "draining") return ["draining", "draining"];
  if (load.repairing > 0) return ["repairing", `${load.repairing} repairing`];
  if (state === "not_ready") return ["degraded", "not ready"];
  if (load.same_rack > 0) return ["degraded", `${load.same_rack} on one rack`];
  if (load.headroom < 0) return ["degraded", "no headroom"];
  return ["healthy", kind === "node" ? "protected" : "ready"];
}

/**
 * @param {Member} member
 * @param {string} label
 */
function createCardContent({ name, kind, load }, label) {
  const heading = createElement("span", "row", createElement("b", "", name), createElement("span", "state", label));
  if (!load) return [heading];
  if (kind === "gateway") return [heading, createElement("small", "", formatQuantity(load.streams, "stream"))];
  const figures = [`${load.streams}/${load.max_streams} streams`, `buddy of ${load.backed}`, formatBytes(load.held_bytes)];
  return [heading, createElement("span", "meter"), createElement("small", "", figures.join(" · "))];
}

/**
 * @param {Member} member
 * @param {boolean} isDense
 */
function createMember(member, isDense) {
  const [className, label] = getCondition(member);
  const button = isDense ? createElement("button", `cell ${className}`) : createElement("button", `card ${className}`, ...createCardContent(member, label));
  button.id = getKey(member);
  button.title = `${member.name}: ${label}`;
  if (member.load) {
    const { streams, max_streams, headroom } = member.load;
    button.style.setProperty("--used", formatPercent(streams, max_streams));
    button.style.setProperty("--reserved", formatPercent(max_streams - headroom, max_streams));
  }
  return button;
}

/**
 * @param {string} name
 * @param {Member[]} nodes
 * @param {boolean} isDense
 */
function createRack(name, nodes, isDense) {
  const streamCount = nodes.reduce((sum, node) => sum + (node.load?.streams ?? 0), 0);
  const slotCount = nodes.reduce((sum, node) => sum + (node.load?.max_streams ?? 0), 0);
  const load = slotCount > 0 ? createElement("small", "", formatPercent(streamCount, slotCount)) : createElement("small", "state down", "down");
  const heading = createElement("h3", "row", createElement("span", "", name), load);
  heading.title = `${name}: ${streamCount} of ${slotCount} stream slots in use`;
  return createElement("section", "rack", heading, createElement("div", "members", ...nodes.map((node) => createMember(node, isDense))));
}

/**
 * @param {Snapshot} snapshot
 * @param {string} filter
 */
export function renderMembers(snapshot, filter) {
  const query = filter.trim().toLowerCase();
  const nodes = snapshot.nodes.filter((node) => [node.name, node.rack, node.state, ...getCondition(node)].join(" ").toLowerCase().includes(query));
  const racks = Map.groupBy(nodes, (node) => node.rack ?? "unknown rack");
  const focusedId = document.activeElement?.id ?? "";
  const isDense = getElement("racks").classList.toggle("dense", nodes.length > maxCardCount);
  getElement("racks").replaceChildren(...Array.from(racks, ([name, members]) => createRack(name, members, isDense)));
  getElement("gateways").replaceChildren(...snapshot.gateways.map((gateway) => createMember(gateway, false)));
  document.getElementById(focusedId)?.focus({ preventScroll: true });
}

/**
 * @param {Snapshot} snapshot
 * @param {string} selectedKey the element ID of the selected member, or ""
 */
export function renderDetail(snapshot, selectedKey) {
  const member = [...snapshot.nodes, ...snapshot.gateways].find((candidate) => getKey(candidate) === selectedKey);
  getElement("detail").hidden = !member;
  if (!member) return;
  const { load } = member;
  const fields = {
    State: formatIdentifier(member.state),
    Error: member.error,
    Rack: member.rack,
    Streams: load?.streams,
    ...(load && member.kind === "node" && {
      Headroom: `${load.headroom} of ${load.max_streams} slots`,
      Sessions: `owner of ${load.owned}, buddy of ${load.backed}`,
      Repairing: `${load.repairing}, ${formatBytes(load.repair_backlog_bytes)} to copy`,
      "On one rack": load.same_rack,
      Memory: `${formatBytes(load.held_bytes)} of ${formatBytes(load.memory_bytes)}`,
    }),
    Address: member.address,
    "Admin URL": member.admin_url,
    Fingerprint: member.fingerprint,
  };
  getElement("detail-name").textContent = member.name;
  getElement("detail-fields").replaceChildren(
    ...Object.entries(fields)
      .filter(([, value]) => value !== undefined)
      .flatMap(([label, value]) => [createElement("dt", "", label), createElement("dd", "", String(value))]),
  );
}
