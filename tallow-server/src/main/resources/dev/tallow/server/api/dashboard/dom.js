export function getElement(id) {
  return document.getElementById(id);
}

/** Creates an element. Strings among the children become text nodes, never markup. */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function setAttributes(element, attributes) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}

/**
 * Makes the children of element `id` equal to `children`. Unchanged nodes stay in the page, so the focus and the text
 * selection survive. An element is reused only for one with the same `data-key`. Listeners are not copied, and belong
 * on an ancestor.
 */
export function setChildren(id, ...children) {
  patchChildren(getElement(id), createElement('div', '', ...children));
}

function patchChildren(parent, expectedParent) {
  const expectedNodes = [...expectedParent.childNodes];
  expectedNodes.forEach((expected, index) => {
    const node = alignChild(parent, index, expected.dataset?.key);
    if (!node) parent.insertBefore(expected, parent.childNodes[index] ?? null);
    else if (node.nodeName !== expected.nodeName) node.replaceWith(expected);
    else if (!node.isEqualNode(expected)) patchNode(node, expected);
  });
  while (parent.childNodes.length > expectedNodes.length) parent.lastChild.remove();
}

/**
 * Returns the next child with `key`, which then has `index`. Its siblings are moved instead of it, unless one has the
 * focus: a node that is moved loses the focus.
 */
function alignChild(parent, index, key) {
  const nodes = [...parent.childNodes].slice(index);
  const node = nodes.find((candidate) => candidate.dataset?.key === key);
  const skippedNodes = node ? nodes.slice(0, nodes.indexOf(node)) : [];
  if (skippedNodes.some((skipped) => skipped.contains(document.activeElement))) nodes[0].before(node);
  else node?.after(...skippedNodes);
  return node;
}

function patchNode(node, expected) {
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = expected.data;
    return;
  }
  node.getAttributeNames().filter((name) => !expected.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
  for (const { name, value } of expected.attributes) {
    // The content security policy refuses a style that is set as an attribute.
    if (name === 'style') node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  patchChildren(node, expected);
}

/**
 * Renders `items` as a table in element `id`; null stands for items that cannot be read. A column is
 * `[heading, className, getContent]`. An item's id, name, start or time is the key of its row.
 */
export function renderTable(id, columns, items, emptyText) {
  if (!items?.length) {
    setChildren(id, createElement('p', 'note', items ? emptyText : 'Unknown: the site that stores this does not answer.'));
    return;
  }
  const headings = columns.map(([heading, className]) => setAttributes(createElement('th', className, heading), { scope: 'col' }));
  const rows = items.map((item) => setAttributes(createElement('tr', '', ...columns.map(([heading, className, getContent]) => {
    const cell = createElement('td', className, ...[getContent(item)].flat().filter((content) => content));
    return typeof heading === 'string' && heading ? setAttributes(cell, { 'data-label': heading }) : cell;
  })), { 'data-key': item.id ?? item.name ?? item.from ?? item.time }));
  setChildren(id, createElement('table', '',
    createElement('thead', '', createElement('tr', '', ...headings)), createElement('tbody', '', ...rows)));
}

/** Creates a button for `addButtonListener`. */
export function createButton(label, action, value) {
  return setAttributes(createElement('button', '', label),
    { type: 'button', name: action, value, 'data-key': action, 'aria-label': `${label} ${value}` });
}

export function addButtonListener(action, listener) {
  document.addEventListener('click', ({ target }) => {
    if (target.tagName === 'BUTTON' && target.name === action) listener(target.value);
  });
}

export function requestRefresh() {
  window.dispatchEvent(new Event('refresh'));
}
