// The tables of cells and tenants.
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatPercent } from "./format.js";

const maxTenantRowCount = 100;

/**
 * Returns the CSS class and the label of the cell's most severe condition.
 * @param {Cell} cell
 * @returns {[string, string]}
 */
function getCellCondition({ state, has_quorum, node_count, ready_node_count, total }) {
  if (!has_quorum) return ["down", "no quorum"];
  if (state !== "active") return ["draining", state];
  const label = `${ready_node_count}/${node_count}`;
  if (ready_node_count === 0) return ["down", label];
  if (total.repairing > total.deferred) return ["repairing", label];
  return [ready_node_count < node_count ? "degraded" : "healthy", label];
}

/**
 * @param {Cell[]} cells
 * @param {string} selectedName
 */
export function renderCells(cells, selectedName) {
  getElement("cells-panel").hidden = cells.length < 2;
  updateChildren(getElement("cells"), cells.map((cell) => {
    const [className, label] = getCellCondition(cell);
    const { streams, max_streams, headroom, owned, repairing } = cell.total;
    const heading = createElement("span", "row", createElement("b", "", cell.name), createElement("span", "state", label));
    const button = createElement("button", `card ${className}`, heading, createElement("span", "meter"));
    button.id = cell.name;
    button.ariaPressed = String(cell.name === selectedName);
    button.title = `${formatCount(streams)} streams, headroom ${formatCount(headroom)}, ${formatCount(owned)} sessions, ${formatCount(repairing)} repairing`;
    button.style.setProperty("--used", formatPercent(streams, max_streams));
    button.style.setProperty("--reserved", formatPercent(max_streams - headroom, max_streams));
    return button;
  }));
}

/** @param {Tenant[]} tenants */
export function renderTenants(tenants) {
  getElement("tenants-panel").hidden = tenants.length === 0;
  const rows = tenants.slice(0, maxTenantRowCount).map(({ name, streams, context_bytes, errors }) => {
    const { throttle = 0, refusal = 0, failure = 0, interruption = 0 } = errors;
    const usage = [name, formatCount(streams), formatBytes(context_bytes)].map((text) => createElement("td", "", text));
    const counts = Object.entries({ throttle, refusal, failure: failure + interruption })
      .map(([kind, count]) => createElement("td", count > 0 ? `state ${kind}` : "", formatCount(count)));
    return Object.assign(createElement("tr", "", ...usage, ...counts), { id: `tenant/${name}` });
  });
  updateChildren(getElement("tenants"), rows);
  const omittedCount = tenants.length - rows.length;
  getElement("tenants-omitted").textContent = omittedCount > 0 ? `${formatCount(omittedCount)} more in tandem status --all` : "";
}
