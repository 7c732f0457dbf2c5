// The lookup of one session.
import { createElement, createFields, getElement } from "./dom.js";
import { formatCause, formatCount, formatDuration, formatIdentifier, formatTime, formatDateTime } from "./format.js";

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
    Session: session.id,
    State: `${formatIdentifier(session.failure ?? session.state)}, as of ${formatTime(Date.now())}`,
    Protection: session.protection,
    "Complete copies": session.protection && session.complete_copies,
    Standby: session.standby,
  });
  const history = session.events.length > 0 ? session.events.map(describeEvent) : ["No pause or failover is recorded."];
  const items = [...session.replicas.map(describeReplica), ...history].map((text) => createElement("li", "", text));
  return [createElement("dl", "fields", ...fields), createElement("ul", "", ...items)];
}

/** @param {HTMLFormElement} form */
export async function lookUpSession(form) {
  lookup.abort();
  lookup = new AbortController();
  const { signal } = lookup;
  const result = getElement("session");
  result.replaceChildren("Searching…");
  const query = new URLSearchParams(Array.from(form.querySelectorAll("input"), (input) => [input.name, input.value]));
  try {
    const response = await fetch(`v1/overview/session?${query}`, { signal });
    if (!response.ok) throw new Error(await response.text());
    result.replaceChildren(...createSessionView(await response.json()));
  } catch (error) {
    if (!signal.aborted) result.replaceChildren(createElement("p", "state down", error instanceof Error ? error.message : String(error)));
  }
}
