// Every element is built here. Strings become text nodes, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

export const getElement = (id) => document.getElementById(id);

function fillElement(element, { style, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  // The content security policy forbids the style attribute, but not this property.
  Object.assign(element.style, style);
  element.append(...children.flat(Infinity).filter((child) => child !== false && child != null));
  return element;
}

export const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createSVGElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);

/** Replaces only the children that changed, so a refresh keeps selections and tooltips in the others. */
export function setChildren(id, ...children) {
  const parent = getElement(id);
  const current = [...parent.childNodes];
  const next = [...createElement("div", {}, children).childNodes];
  if (current.length !== next.length) {
    parent.replaceChildren(...next);
    return;
  }
  next.forEach((node, index) => node.isEqualNode(current[index]) || current[index].replaceWith(node));
}

export const createCode = (text) => createElement("code", {}, text);

export const createNote = (...content) => createElement("p", { class: "muted" }, content);

export const createBadge = (text, color) => createElement("span", { class: `badge ${color}` }, text);

export const createHeading = (title, aside) => createElement("div", { class: "heading" }, createElement("h2", {}, title), aside);

export const createSearchLink = (query, content) => createElement("a", { href: `#${encodeURIComponent(query)}` }, content);

export const createLegend = (entries) =>
  createElement("div", { class: "legend" },
    entries.map(({ label, color }) => createElement("span", {}, createElement("i", { class: `swatch ${color}` }), label)));

/** Omits the fields whose value is undefined. */
export const createFields = (fields) =>
  createElement("dl", {},
    Object.entries(fields).map(([name, value]) => value !== undefined && [createElement("dt", {}, name), createElement("dd", {}, value)]));

/** Each column is [title, function from row to content, optional class]. */
export function createTable(rows, columns) {
  const titles = columns.map(([title, , className = ""]) => createElement("th", { class: className, scope: "col" }, title));
  const createRow = (row) =>
    createElement("tr", {}, columns.map(([, getContent, className = ""]) => createElement("td", { class: className }, getContent(row))));
  return createElement("div", { class: "table" },
    createElement("table", {}, createElement("thead", {}, createElement("tr", {}, titles)), createElement("tbody", {}, rows.map(createRow))));
}
