// The lookup of one session.
import { createElement, createFields, getElement, updateChildren } from "./dom.js";
import { formatCause, formatCount, formatDuration, formatIdentifier, formatTime, formatDateTime } from "./format.js";

const refreshIntervalMilliseconds = 3000;
// A lookup may wait for the timeouts of etcd, the gateways and the nodes in turn.
const requestTimeoutMilliseconds = 8000;

let lookup = new AbortController();

/** @param {Replica} replica */
function describeReplica({ role, node, rack, error, last_event_id, context_tokens }) {
  const position = error ?? `event ${formatCount(last_event_id)}, ${formatCount(context_tokens)} tokens`;
  return node ? `${role} ${node} (${rack}): ${position}` : `${role}: ${position}`;
}

/** @param {SessionEvent} event */
function describeEvent(event) {
  const duration = event.seconds > 0 ? ` of ${formatDuration(event.seconds)}` : "";
  return [formatDateTime(Date.parse(event.time)), event.kind + duration, formatCause(event)].filter(Boolean).join(" · ");
}

/** @param {Session} session */
function createSessionView(session) {
  const fields = createFields({
    Session: session.id || undefined,
    Tenant: session.tenant,
    Cell: session.cell,
    Request: session.request && `${session.request.id} at ${formatDateTime(Date.parse(session.request.time))}`,
    Refusal: session.request?.refusal,
    State: `${formatIdentifier(session.failure ?? session.state)}, as of ${formatTime(Date.now())}`,
    Protection: session.protection,
    "Complete copies": session.protection && session.complete_copies,
    Standby: session.standby,
  });
  const history = session.events.length > 0 ? session.events.map(describeEvent) : ["No pause or failover is recorded."];
  const items = [...session.replicas.map(describeReplica), ...history].map((text) => createElement("li", "", text));
  return [createElement("dl", "fields", ...fields), createElement("ul", "", ...items)];
}

/** @param {string} message */
function createErrorView(message) {
  return [createElement("p", "state down", message)];
}

/**
 * Returns the view of a lookup's result, and whether a repetition can change it.
 * @param {URLSearchParams} query
 * @param {AbortSignal} signal
 */
async function fetchView(query, signal) {
  try {
    const response = await fetch(`v1/overview/session?${query}`, { signal: AbortSignal.any([signal, AbortSignal.timeout(requestTimeoutMilliseconds)]) });
    if (!response.ok) return { view: createErrorView(await response.text()), canChange: response.status >= 500 };
    /** @type {Session} */
    const session = await response.json();
    return { view: createSessionView(session), canChange: session.cell !== undefined || session.state === "unknown" };
  } catch {
    return { view: createErrorView(`The server of this page, ${location.host}, does not answer.`), canChange: true };
  }
}

export function closeLookup() {
  lookup.abort();
  getElement("session-panel").hidden = true;
}

/**
 * Shows the session that form names, and refreshes it until the next lookup.
 * @param {HTMLFormElement} form
 */
export async function lookUpSession(form) {
  lookup.abort();
  lookup = new AbortController();
  const { signal } = lookup;
  const result = getElement("session");
  result.replaceChildren("Searching…");
  getElement("session-panel").hidden = false;
  const query = new URLSearchParams(Array.from(form.querySelectorAll("input"), (input) => [input.name, input.value]));
  while (!signal.aborted) {
    if (!document.hidden) {
      const { view, canChange } = await fetchView(query, signal);
      if (signal.aborted) return;
      updateChildren(result, view);
      if (!canChange) return;
    }
    await new Promise((resolve) => setTimeout(resolve, refreshIntervalMilliseconds));
  }
}
