export const formatCount = new Intl.NumberFormat("en").format;
// The long style includes the time zone.
export const formatTime = new Intl.DateTimeFormat("en", { timeStyle: "long", hourCycle: "h23" }).format;
export const formatDateTime = new Intl.DateTimeFormat("en", { dateStyle: "medium", timeStyle: "long", hourCycle: "h23" }).format;

/**
 * @param {number} count
 * @param {string} noun in the singular
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  return seconds < 1 ? `${Math.round(seconds * 1000)} ms` : `${Number(seconds.toFixed(2))} s`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

/**
 * Rounds down, so that only part >= whole is 100%.
 * @param {number} part
 * @param {number} whole
 */
export function formatPercent(part, whole) {
  return `${whole > 0 ? Math.floor((100 * part) / whole) : 0}%`;
}

/** @param {string} identifier such as owner_crashed */
export function formatIdentifier(identifier) {
  return identifier.replaceAll("_", " ");
}

/** @param {ClusterEvent | SessionEvent} event */
export function formatCause({ peer, cause }) {
  return [peer, formatIdentifier(cause ?? "")].filter(Boolean).join(": ");
}

/** @param {Load} load */
export function formatHeadroom({ headroom, headroom_resource }) {
  return formatCount(headroom) + (headroom_resource ? `, limited by ${formatIdentifier(headroom_resource)}` : "");
}

/** @param {NonNullable<Load["queue"]>} queue */
export function formatQueueWait({ longest_seconds, resource }) {
  return `oldest ${formatDuration(longest_seconds)}, for ${formatIdentifier(resource ?? "capacity")}`;
}
