// A section of a page, which follows the URL's parameters and refreshes itself.

import { createElement, createError, createNote } from "./elements.js";
import { formatTime } from "./format.js";
import { getParameters, setParameters } from "./location.js";

const MIN_REFRESH_INTERVAL_MILLIS = 2000;
const MAX_REFRESH_INTERVAL_MILLIS = 30_000;
const REFRESH_INTERVAL_PER_RENDER_TIME = 5;
const STALE_TIMEOUT_MILLIS = 4000;

/**
 * Creates a section that shows `await render(parameters)`. The named `controls` edit the URL's
 * parameters, and a refresh never changes them. `render` runs again when the parameters change,
 * and periodically. With `isPaced`, slow renders lengthen that interval.
 */
export function createPanel(title, controls, render, { isPaced = true } = {}) {
  const form = createElement("form", {}, controls);
  const error = createError();
  const content = createElement("div", { class: "content" }, createNote("Loading…"));
  const age = createElement("span", { class: "age" });
  const children = [age, createElement("h2", {}, title), form, error, content];
  const section = createElement("section", { "aria-label": title }, children);
  let parameters = {};
  let latestRequest = 0;
  let renderTime;
  let previousRenderMillis = 0;

  function markStale(cause) {
    content.classList.add("stale");
    error.textContent = `${cause}. The data is stale: it was read at ${formatTime(renderTime)}.`;
  }

  function showContent(children, errorText) {
    content.classList.remove("stale");
    error.textContent = errorText;
    patchChildren(content, createElement("div", {}, children));
  }

  async function updateContent() {
    const request = ++latestRequest;
    const isCurrent = () => request === latestRequest;
    const startTime = Date.now();
    const staleTimer = setTimeout(
      () => isCurrent() && renderTime && markStale("The gateway has not answered"),
      STALE_TIMEOUT_MILLIS,
    );
    try {
      const children = await render(parameters);
      if (!isCurrent()) return;
      renderTime = Date.now();
      showContent(children, "");
    } catch (failure) {
      if (!isCurrent()) return;
      if ((failure.isRetryable ?? true) && renderTime) {
        markStale(failure.message);
      } else {
        renderTime = undefined;
        showContent([], failure.message);
      }
    } finally {
      clearTimeout(staleTimer);
    }
    // One slow request does not lengthen the interval.
    const renderMillis = Date.now() - startTime;
    const interval = getRefreshInterval(isPaced ? Math.min(renderMillis, previousRenderMillis) : 0);
    previousRenderMillis = renderMillis;
    const showsAge = renderTime && interval > STALE_TIMEOUT_MILLIS;
    age.textContent = showsAge ? `Read at ${formatTime(renderTime)}` : "";
    // An animation frame does not run while the tab is hidden.
    const refresh = () => section.isConnected && isCurrent() && updateContent();
    setTimeout(() => requestAnimationFrame(refresh), interval);
  }

  function applyParameters() {
    const previous = parameters;
    parameters = getParameters();
    for (const field of form.elements) {
      if (parameters[field.name] !== previous[field.name]) {
        field.value = parameters[field.name] ?? field.options?.[0].value ?? "";
      }
    }
    updateContent();
  }

  form.addEventListener("change", ({ target }) =>
    setParameters({ [target.name]: target.value.trim(), before: "" }),
  );
  form.addEventListener("submit", (event) => event.preventDefault());
  section.addEventListener("parameterchange", applyParameters);
  applyParameters();
  return section;
}

/** Expensive panels refresh less often, which bounds a tab's load on the gateway. */
function getRefreshInterval(renderMillis) {
  const interval = renderMillis * REFRESH_INTERVAL_PER_RENDER_TIME;
  return Math.min(MAX_REFRESH_INTERVAL_MILLIS, Math.max(MIN_REFRESH_INTERVAL_MILLIS, interval));
}

/**
 * Makes the children of `target` equal to those of `source`. It keeps the nodes that match, and
 * with them the focus, the selection and a click in progress. Nodes match by `data-key`, or else
 * by index. A custom element has an `update`.
 */
export function patchChildren(target, source) {
  const sourceNodes = [...source.childNodes];
  sourceNodes.forEach((sourceNode, index) => {
    const key = sourceNode.dataset?.key;
    const node = key ? advanceToKey(target, index, key) : target.childNodes[index];
    if (!node) target.insertBefore(sourceNode, target.childNodes[index] ?? null);
    else if (node.nodeName !== sourceNode.nodeName) node.replaceWith(sourceNode);
    else if (node.update) node.update(sourceNode);
    else if (node instanceof Element) patchElement(node, sourceNode);
    else if (node.data !== sourceNode.data) node.data = sourceNode.data;
  });
  while (target.childNodes.length > sourceNodes.length) target.lastChild.remove();
}

/** Finds the child with `key` from `index` on, and removes the children before it from there. */
function advanceToKey(target, index, key) {
  let node = target.childNodes[index];
  while (node && node.dataset?.key !== key) node = node.nextSibling;
  while (node && target.childNodes[index] !== node) target.childNodes[index].remove();
  return node;
}

function patchElement(target, source) {
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
  patchChildren(target, source);
}
