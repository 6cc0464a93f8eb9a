// Builds elements. Strings become text nodes, so users' text is never parsed as markup.

const REFRESH_INTERVAL_MILLIS = 2000;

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

export function createBadge(state, text = state) {
  return createElement("span", { class: "badge", "data-state": state }, text);
}

export function createLink(page, id, text = id) {
  return createElement("a", { href: `#/${page}/${encodeURIComponent(id)}` }, text);
}

/** `columns` maps each heading to a function from an item to its cell. */
export function createTable(items, columns) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  const getCells = (item) => Object.values(columns).map((getCell) => getCell(item));
  return createElement(
    "table",
    {},
    createRow("th", Object.keys(columns)),
    items.map((item) => createRow("td", getCells(item))),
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

/**
 * Creates a section that shows `await render(fields, scheduleRefresh)`, again whenever a control
 * changes. `fields` are the form's elements. A failure replaces the content.
 */
export function createPanel(title, controls, render) {
  const form = createElement("form", {}, controls);
  const error = createError();
  const content = createElement("div");
  const section = createElement(
    "section",
    { "aria-label": title },
    createElement("h2", {}, title),
    form,
    error,
    content,
  );
  let latestRequest = 0;

  async function updateContent() {
    const request = ++latestRequest;
    const isCurrent = () => request === latestRequest;
    const scheduleRefresh = () =>
      setTimeout(() => {
        // An animation frame does not run while the tab is hidden.
        requestAnimationFrame(() => section.isConnected && isCurrent() && updateContent());
      }, REFRESH_INTERVAL_MILLIS);
    try {
      const children = await render(form.elements, scheduleRefresh);
      if (isCurrent()) {
        error.textContent = "";
        content.replaceChildren(createElement("div", {}, children));
      }
    } catch (failure) {
      if (isCurrent()) {
        error.textContent = failure.message;
        content.replaceChildren();
        scheduleRefresh();
      }
    }
  }

  form.addEventListener("change", updateContent);
  form.addEventListener("submit", (event) => event.preventDefault());
  updateContent();
  return section;
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const child of children.flat(Infinity)) {
    if (child != null) element.append(child);
  }
  return element;
}
