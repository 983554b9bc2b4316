// Every element is built here. Strings become text nodes, never markup.

import { escapeInvisible } from "./format.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const RIGHT_TO_LEFT_LETTER = String.raw`[[\p{scx=Arabic}\p{scx=Hebrew}\p{scx=Syriac}\p{scx=Thaana}]&&\p{L}]\p{M}*`;
const RIGHT_TO_LEFT_WORDS = new RegExp(`(${RIGHT_TO_LEFT_LETTER}(?: ?${RIGHT_TO_LEFT_LETTER})*)`, "v");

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

/** Replaces only the nodes that changed, so a refresh keeps selections, tooltips and scroll positions. */
export const setChildren = (id, ...children) => updateChildren(getElement(id), createElement("div", {}, children));

function updateChildren(parent, template) {
  const [current, next] = [[...parent.childNodes], [...template.childNodes]];
  if (current.length !== next.length) {
    parent.replaceChildren(...next);
    return;
  }
  next.forEach((node, index) => {
    // A replaced button would lose the keyboard focus.
    if (node.tagName === "BUTTON" && node.value === current[index].value) {
      for (const { name, value } of node.attributes) current[index].setAttribute(name, value);
    }
    if (node.cloneNode().isEqualNode(current[index].cloneNode())) updateChildren(current[index], node);
    else current[index].replaceWith(node);
  });
}

export const createCode = (text) => createElement("code", {}, text);

/** Keeps every space, and isolates right-to-left words, which would reorder the digits beside them. */
export const createExactText = (text) =>
  createElement("bdo", { dir: "ltr", class: "exact" },
    escapeInvisible(text).split(RIGHT_TO_LEFT_WORDS).map((part, index) => (index % 2 === 1 ? createElement("bdi", {}, part) : part)));

export const createNote = (...content) => createElement("p", { class: "muted" }, content);

export const createBadge = (text, color) => createElement("span", { class: `badge ${color}` }, text);

export const createHeading = (title, aside) => createElement("div", { class: "heading" }, createElement("h2", {}, title), aside);

export const createSearchLink = (query, content) => createElement("a", { href: `#${encodeURIComponent(query)}` }, content);

export const createLegend = (entries) =>
  createElement("div", { class: "legend" },
    entries.map(({ label, color }) => createElement("span", {}, createElement("i", { class: `swatch ${color}` }), label)));

export const createFields = (fields) => createFieldList(Object.entries(fields));

/** Omits the entries whose value is undefined. */
export const createFieldList = (entries) =>
  createElement("dl", {},
    entries.map(([name, value]) => value !== undefined && [createElement("dt", {}, name), createElement("dd", {}, value)]));

/** Each column is [title, function from row to content, optional class]. */
export function createTable(rows, columns) {
  const titles = columns.map(([title, , className = ""]) => createElement("th", { class: className, scope: "col" }, title));
  const createRow = (row) =>
    createElement("tr", {}, columns.map(([title, getContent, className = ""]) => createElement("td", { class: className, "data-title": title }, getContent(row))));
  return createElement("div", { class: "table" },
    createElement("table", {}, createElement("thead", {}, createElement("tr", {}, titles)), createElement("tbody", {}, rows.map(createRow))));
}
