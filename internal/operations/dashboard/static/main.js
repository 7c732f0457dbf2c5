// Connects the page's inputs and the polled state to the rendering functions.
import { pollSnapshots } from "./connection.js";
import { getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { renderDetail, renderMembers } from "./members.js";
import { lookUpSession } from "./session.js";
import { renderSummary, renderVerdict } from "./summary.js";
import { renderCells, renderTenants } from "./tables.js";
import { renderEvents, renderTimeline } from "./timeline.js";

const filterInput = /** @type {HTMLInputElement} */ (getElement("filter"));
const lookupForm = /** @type {HTMLFormElement} */ (getElement("lookup"));

/** @type {Snapshot | undefined} */
let snapshot;
let selectedKey = "";
let selectedCell = "";

function renderPage() {
  if (!snapshot) return;
  renderTimeline(snapshot);
  renderSummary(snapshot);
  renderEvents(snapshot.digest);
  if (!snapshot.cells.some((cell) => cell.name === selectedCell)) selectedCell = "";
  renderCells(snapshot.cells, selectedCell);
  renderTenants(snapshot.tenants);
  /** @param {Member} member */
  const isSelected = (member) => selectedCell === "" || member.cell === selectedCell;
  renderMembers({ ...snapshot, nodes: snapshot.nodes.filter(isSelected), coordinators: snapshot.coordinators.filter(isSelected) }, filterInput.value, selectedKey);
  renderDetail(snapshot, selectedKey);
  getElement("updated").textContent = `Updated ${formatTime(Date.parse(snapshot.time))}`;
}

/** @param {Snapshot} received */
function handleSnapshot(received) {
  renderVerdict(received.health, received.warnings, received.notes);
  if (received.time === snapshot?.time) return;
  snapshot = received;
  renderPage();
}

/** @param {string} key */
function selectMember(key) {
  selectedKey = key;
  renderPage();
}

/** @param {string} name */
function selectCell(name) {
  selectedCell = name;
  renderPage();
}

document.addEventListener("click", ({ target }) => {
  const button = target instanceof Element && target.closest(".card, .tile");
  if (!button) return;
  if (button.closest("#cells")) selectCell(button.id === selectedCell ? "" : button.id);
  else selectMember(button.id);
});
document.addEventListener("keydown", ({ key }) => key === "Escape" && selectMember(""));
getElement("detail-close").addEventListener("click", () => selectMember(""));
filterInput.addEventListener("input", renderPage);
window.addEventListener("resize", renderPage);
lookupForm.addEventListener("submit", (event) => {
  event.preventDefault();
  lookUpSession(lookupForm);
});
pollSnapshots(handleSnapshot, (reason) => renderVerdict("unknown", [reason], []));
