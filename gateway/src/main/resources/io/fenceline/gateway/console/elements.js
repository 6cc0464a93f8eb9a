// Builds elements. Strings become text nodes, so users' text is never parsed as markup.

import { formatTime } from "./format.js";
import { createFragment } from "./location.js";

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(
    document.createElementNS("http://www.w3.org/2000/svg", tag),
    attributes,
    children,
  );
}

export const createNote = (text) => createElement("p", { class: "note" }, text);
export const createError = (text) => createElement("div", { class: "error" }, text);

export const createTime = (time) => createElement("time", {}, formatTime(time));

export function createBadge(state, text = state) {
  return createElement("span", { class: "badge", "data-state": state }, text);
}

export const createPageFragment = (page, id) => `#/${page}/${encodeURIComponent(id)}`;

export function createLink(page, id, text = id) {
  return createElement("a", { href: createPageFragment(page, id) }, text);
}

export function createParameterLink(text, changes, attributes = {}) {
  return createElement("a", { href: createFragment(changes), ...attributes }, text);
}

/**
 * `columns`, an object or a Map, gives each heading a function from an item to its cell. `getKey`
 * identifies rows.
 */
export function createTable(items, columns, getKey = () => "") {
  const entries = columns instanceof Map ? [...columns] : Object.entries(columns);
  const createRow = (tag, cells, key = "") =>
    createElement(
      "tr",
      { "data-key": key },
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  const getCells = (item) => entries.map(([, getCell]) => getCell(item));
  return createElement(
    "table",
    {},
    createRow(
      "th",
      entries.map(([heading]) => heading),
    ),
    items.map((item) => createRow("td", getCells(item), getKey(item))),
  );
}

export function createFacts(facts) {
  const entries = Object.entries(facts).filter(([, value]) => value != null);
  return createElement(
    "dl",
    {},
    entries.map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
}

export function createInput(label, name, attributes = {}) {
  return createElement("label", {}, label, createElement("input", { name, ...attributes }));
}

export function createSelect(label, name, values) {
  const options = values.map((value) => createElement("option", { value }, value || "all"));
  return createElement("label", {}, label, createElement("select", { name }, options));
}

export function createTimeInput(label, name, placeholder = "YYYY-MM-DD[Thh:mm:ssZ]") {
  return createInput(label, name, { placeholder, size: 24 });
}

export function createSection(title, children) {
  return createElement(
    "section",
    { "aria-label": title },
    createElement("h2", {}, title),
    children,
  );
}

export function createWarnings(warnings) {
  return createElement(
    "div",
    {},
    warnings.map((warning) => createElement("p", { class: "warning" }, warning)),
  );
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const child of children.flat(Infinity)) {
    if (child != null) element.append(child);
  }
  return element;
}
