// Connects the page's inputs and the polled state to the rendering functions.
import { pollSnapshots } from "./connection.js";
import { getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { renderDetail, renderMembers } from "./members.js";
import { lookUpSession } from "./session.js";
import { renderSummary, renderVerdict } from "./summary.js";
import { renderEvents, renderTimeline } from "./timeline.js";

const filterInput = /** @type {HTMLInputElement} */ (getElement("filter"));
const lookupForm = /** @type {HTMLFormElement} */ (getElement("lookup"));

/** @type {Snapshot | undefined} */
let snapshot;
let selectedKey = "";

function renderPage() {
  if (!snapshot) return;
  renderTimeline(snapshot);
  renderSummary(snapshot);
  renderEvents(snapshot.digest);
  renderMembers(snapshot, filterInput.value, selectedKey);
  renderDetail(snapshot, selectedKey);
  getElement("updated").textContent = `Updated ${formatTime(Date.parse(snapshot.time))}`;
}

/** @param {Snapshot} received */
function handleSnapshot(received) {
  renderVerdict(received.health, received.warnings);
  if (received.time === snapshot?.time) return;
  snapshot = received;
  renderPage();
}

/** @param {string} key */
function selectMember(key) {
  selectedKey = key;
  renderPage();
}

document.addEventListener("click", ({ target }) => {
  const button = target instanceof Element && target.closest(".card, .cell");
  if (button) selectMember(button.id);
});
document.addEventListener("keydown", ({ key }) => key === "Escape" && selectMember(""));
getElement("detail-close").addEventListener("click", () => selectMember(""));
filterInput.addEventListener("input", renderPage);
window.addEventListener("resize", renderPage);
lookupForm.addEventListener("submit", (event) => {
  event.preventDefault();
  lookUpSession(lookupForm);
});
pollSnapshots(handleSnapshot, (reason) => renderVerdict("unknown", [reason]));
