// Tables that a click on a column's heading sorts.
import { getElement, updateChildren } from "./dom.js";

/** @typedef {{ element: HTMLElement, keys: (string | number)[] }} Row keys has a value for each column. */

/**
 * Sorts by the column of heading, or returns to the server's order if it does so already.
 * @param {Element} heading
 */
export function toggleSorting(heading) {
  const wasSorted = heading.hasAttribute("aria-sort");
  heading.parentElement?.querySelector("[aria-sort]")?.removeAttribute("aria-sort");
  if (!wasSorted) heading.ariaSort = heading.classList.contains("text") ? "ascending" : "descending";
}

/**
 * Shows the first maxRowCount of rows in the selected order.
 * @param {string} bodyId
 * @param {Row[]} rows
 */
export function renderRows(bodyId, rows, maxRowCount = Infinity) {
  const body = getElement(bodyId);
  const heading = body.parentElement?.querySelector("th[aria-sort]");
  if (heading instanceof HTMLTableCellElement) {
    const { compare } = new Intl.Collator("en", { numeric: true });
    rows = rows.toSorted(({ keys: { [heading.cellIndex]: a } }, { keys: { [heading.cellIndex]: b } }) => (typeof a === "string" ? compare(a, String(b)) : Number(b) - a));
  }
  updateChildren(body, rows.slice(0, maxRowCount).map(({ element }) => element));
}
