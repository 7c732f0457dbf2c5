// Element construction. Strings always become text nodes, never markup.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has the ID ${id}`);
  return element;
}

/**
 * @param {keyof HTMLElementTagNameMap} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
export function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * Makes the children of parent equal to expected. It keeps each node that has the same
 * type and ID, so that focus, text selection and a key that is held down survive.
 * @param {Element} parent
 * @param {Node[]} expected
 */
export function updateChildren(parent, expected) {
  /** @param {Node} node */
  const getKey = (node) => `${node.nodeName}#${node instanceof Element ? node.id : ""}`;
  const unused = Map.groupBy([...parent.childNodes], getKey);
  const children = expected.map((node) => {
    const existing = unused.get(getKey(node))?.shift();
    if (existing) updateNode(existing, node);
    return existing ?? node;
  });
  for (const node of [...unused.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

/**
 * @param {Node} node
 * @param {Node} expected
 */
function updateNode(node, expected) {
  if (node.isEqualNode(expected)) return;
  if (!(node instanceof Element && expected instanceof Element)) {
    node.nodeValue = expected.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!expected.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    // The content security policy forbids setting the style attribute.
    if (name === "style" && node instanceof HTMLElement) node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  updateChildren(node, [...expected.childNodes]);
}

/**
 * Returns the children of a description list, without the undefined values.
 * @param {Record<string, string | number | undefined>} fields
 */
export function createFields(fields) {
  return Object.entries(fields)
    .filter(([, value]) => value !== undefined)
    .flatMap(([label, value]) => [createElement("dt", "", label), createElement("dd", "", String(value))]);
}
