// Connects the page's inputs and the polled state to the rendering functions.
import { pollSnapshots } from "./connection.js";
import { getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { renderDetail, renderMembers } from "./members.js";
import { closeLookup, lookUpSession } from "./session.js";
import { toggleSorting } from "./sorting.js";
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
  const cell = snapshot.cells.find(({ name }) => name === selectedCell);
  if (!cell) selectedCell = "";
  renderCells(snapshot, selectedCell);
  renderTenants(snapshot.tenants);
  /** @param {Member} member */
  const isSelected = (member) => selectedCell === "" || member.cell === selectedCell;
  const selection = { nodes: snapshot.nodes.filter(isSelected), coordinators: snapshot.coordinators.filter(isSelected), down_racks: (cell ?? snapshot).down_racks };
  renderMembers({ ...snapshot, ...selection }, filterInput.value, selectedKey);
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
  const focusedId = key ? "detail" : selectedKey;
  selectedKey = key;
  renderPage();
  document.getElementById(focusedId)?.focus();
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
for (const heading of document.querySelectorAll("th")) {
  heading.addEventListener("click", () => {
    toggleSorting(heading);
    renderPage();
  });
}
getElement("session-close").addEventListener("click", () => {
  closeLookup();
  lookupForm.querySelector("input")?.focus();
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
