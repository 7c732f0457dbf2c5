// Racks, nodes, gateways, coordinators and the details of the selected member.
import { createElement, createFields, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatHeadroom, formatIdentifier, formatPercent, formatQuantity, formatQueueWait } from "./format.js";

// With more matching nodes than this, each is a small tile instead of a card.
const maxCardCount = 48;
// With more gateways or coordinators than this, their cards are narrow.
const maxWideCardCount = 12;

/** @param {Member} member */
function getKey(member) {
  return `${member.kind}/${member.name}`;
}

/**
 * Returns the CSS class and the label of the member's most severe condition.
 * @param {Member} member
 * @returns {[string, string]}
 */
function getCondition({ kind, state, load, exhausted, problems }) {
  if (problems) return ["degraded", `${formatIdentifier(state)}, has a problem`];
  if (state === "draining" || state === "drained") return ["draining", state];
  if (state === "not_ready") return ["degraded", "not ready"];
  if (state !== "ready") return ["down", formatIdentifier(state)];
  if (load?.queue) return ["degraded", `${load.queue.count} queued`];
  if (!load || kind !== "node") return ["healthy", "ready"];
  if (load.repairing > load.deferred) return ["repairing", `${load.repairing} repairing`];
  if (exhausted) return ["degraded", `refusing: ${exhausted.join(", ")}`];
  if (load.same_rack > 0) return ["degraded", `${load.same_rack} on one rack`];
  if (load.headroom <= 0) return ["degraded", "no headroom"];
  return ["healthy", load.deferred > 0 ? `${load.deferred} idle to repair` : "protected"];
}

/**
 * @param {Member} member
 * @param {string} label
 */
function createCardContent({ name, kind, load }, label) {
  const heading = createElement("span", "row", createElement("b", "", name), createElement("span", "state", label));
  if (!load) return [heading];
  if (kind === "gateway") return [heading, createElement("small", "", formatQuantity(load.streams, "stream"))];
  const figures = [`${load.streams}/${load.max_streams} streams`, `buddy of ${load.backed}`, formatBytes(load.held_bytes + load.log_bytes)];
  return [heading, createElement("span", "meter"), createElement("small", "", figures.join(" · "))];
}

/**
 * @param {Member} member
 * @param {boolean} isDense
 * @param {string} selectedKey
 */
function createMember(member, isDense, selectedKey) {
  const [className, label] = getCondition(member);
  const button = isDense ? createElement("button", `tile ${className}`) : createElement("button", `card ${className}`, ...createCardContent(member, label));
  button.id = getKey(member);
  button.ariaPressed = String(button.id === selectedKey);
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
 * @param {Member[]} nodes all of the rack, regardless of the filter
 * @param {boolean} isDown
 */
function createRackHeading(name, nodes, isDown) {
  const streamCount = nodes.reduce((sum, node) => sum + (node.load?.streams ?? 0), 0);
  const slotCount = nodes.reduce((sum, node) => sum + (node.load?.max_streams ?? 0), 0);
  const load = slotCount > 0 ? formatPercent(streamCount, slotCount) : "drained";
  const heading = createElement("h3", "row", createElement("span", "", name), isDown ? createElement("small", "state down", "down") : createElement("small", "", load));
  heading.title = `${name}: ${streamCount} of ${slotCount} stream slots in use`;
  return heading;
}

/**
 * @param {Snapshot} snapshot
 * @param {string} filter
 * @param {string} selectedKey
 */
export function renderMembers(snapshot, filter, selectedKey) {
  const query = filter.trim().toLowerCase();
  const matches = snapshot.nodes.filter((node) => [node.name, node.rack, node.state, ...getCondition(node)].join(" ").toLowerCase().includes(query));
  const isDense = getElement("racks").classList.toggle("dense", matches.length > maxCardCount);
  /** @param {Member} node */
  const getRack = (node) => node.rack ?? "";
  const racks = Map.groupBy(snapshot.nodes, getRack);
  const sections = Array.from(Map.groupBy(matches, getRack), ([name, nodes]) => {
    const heading = createRackHeading(name, racks.get(name) ?? [], snapshot.down_racks.includes(name));
    const members = createElement("div", "members", ...nodes.map((node) => createMember(node, isDense, selectedKey)));
    return Object.assign(createElement("section", "rack", heading, members), { id: `rack/${name}` });
  });
  updateChildren(getElement("racks"), sections);
  for (const [id, members] of Object.entries({ gateways: snapshot.gateways, coordinators: snapshot.coordinators })) {
    getElement(id).classList.toggle("dense", members.length > maxWideCardCount);
    updateChildren(getElement(id), members.map((member) => createMember(member, false, selectedKey)));
  }
}

/**
 * @param {Snapshot} snapshot
 * @param {string} selectedKey the element ID of the selected member, or ""
 */
export function renderDetail(snapshot, selectedKey) {
  const member = [...snapshot.nodes, ...snapshot.gateways, ...snapshot.coordinators].find((candidate) => getKey(candidate) === selectedKey);
  getElement("detail").hidden = !member;
  if (!member) return;
  const { load } = member;
  const fields = {
    State: formatIdentifier(member.state),
    Error: member.error,
    "To remove": member.state === "gone" ? `tandem forget ${member.name}` : undefined,
    Problems: member.problems?.join("; "),
    Cell: member.cell,
    Rack: member.rack,
    Streams: load?.streams,
    Queued: load?.queue && `${load.queue.count}, ${formatQueueWait(load.queue)}`,
    ...(load && member.kind === "node" && {
      Headroom: formatHeadroom(load),
      Sessions: `owner of ${load.owned}, buddy of ${load.backed}, standby of ${load.standing}`,
      Repairing: `${load.repairing}, ${formatBytes(load.repair_backlog_bytes)} to copy`,
      "On one rack": load.same_rack,
      Memory: `${formatBytes(load.held_bytes + load.log_bytes)} of ${formatBytes(load.memory_bytes)}, ${formatBytes(load.reserved_bytes)} reserved`,
    }),
    Address: member.address,
    "Admin URL": member.admin_url,
    Fingerprint: member.fingerprint,
  };
  updateChildren(getElement("detail-name"), [new Text(member.name)]);
  updateChildren(getElement("detail-fields"), createFields(fields));
}
