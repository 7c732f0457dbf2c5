// The tables of cells and tenants.
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatPercent, formatQuantity } from "./format.js";
import { renderRows } from "./sorting.js";

const maxTenantRowCount = 100;

/**
 * Returns the CSS class and the label of the cell's most severe condition.
 * @param {Cell} cell
 * @returns {[string, string]}
 */
function getCellCondition({ state, has_quorum, node_count, ready_node_count, coordinator_count, ready_coordinator_count, total }) {
  if (!has_quorum) return ["down", "no quorum"];
  if (state !== "active") return ["draining", state];
  const label = `${ready_node_count}/${node_count}`;
  if (ready_node_count === 0) return ["down", label];
  if (total.repairing > total.deferred) return ["repairing", label];
  if (ready_coordinator_count < coordinator_count) return ["degraded", `${label}, etcd ${ready_coordinator_count}/${coordinator_count}`];
  return [ready_node_count < node_count ? "degraded" : "healthy", label];
}

/**
 * @param {Snapshot} snapshot
 * @param {string} selectedName
 */
export function renderCells({ cells, omitted_cells }, selectedName) {
  getElement("cells-panel").hidden = cells.length < 2;
  updateChildren(getElement("cells"), cells.map((cell) => {
    const [className, label] = getCellCondition(cell);
    const { streams, headroom, owned, repairing } = cell.total;
    const heading = createElement("span", "row", createElement("b", "", cell.name), createElement("span", "state", label));
    const lines = omitted_cells?.includes(cell.name)
      ? ["Its nodes are unknown."]
      : [`${formatQuantity(streams, "stream")}, headroom ${formatCount(headroom)}`, `${formatQuantity(owned, "session")}, ${formatCount(repairing)} repairing`];
    const button = createElement("button", `card ${className}`, heading, createElement("span", "meter"), ...lines.map((line) => createElement("small", "", line)));
    button.id = cell.name;
    button.ariaPressed = String(cell.name === selectedName);
    for (const property of ["--used", "--reserved"]) button.style.setProperty(property, formatPercent(streams, streams + headroom));
    return button;
  }));
}

/** @param {Tenant[]} tenants */
export function renderTenants(tenants) {
  getElement("tenants-panel").hidden = tenants.length === 0;
  const rows = tenants.map(({ name, streams, context_bytes, errors }) => {
    const { throttle = 0, refusal = 0, failure = 0, interruption = 0 } = errors;
    const counts = { throttle, refusal, failure, interruption };
    const usageCells = [name, formatCount(streams), formatBytes(context_bytes)].map((text) => createElement("td", "", text));
    const countCells = Object.entries(counts).map(([kind, count]) => createElement("td", count > 0 ? `state ${kind}` : "", formatCount(count)));
    const element = Object.assign(createElement("tr", "", ...usageCells, ...countCells), { id: `tenant/${name}` });
    return { element, keys: [name, streams, context_bytes, ...Object.values(counts)] };
  });
  renderRows("tenants", rows, maxTenantRowCount);
  const omittedCount = tenants.length - maxTenantRowCount;
  getElement("tenants-omitted").textContent = omittedCount > 0 ? `${formatCount(omittedCount)} more in tandem status --all` : "";
}
