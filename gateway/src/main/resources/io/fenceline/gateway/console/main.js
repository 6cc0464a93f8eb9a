// Signs in, and shows the page that the URL's fragment names.

import { clearToken, fetchJson, getToken, setToken } from "./api.js";
import { createClusterPage } from "./cluster.js";
import { createDatasetListPage, createDatasetPage } from "./datasets.js";
import { createElement, createError, createInput } from "./elements.js";
import { createRunListPage, createRunPage } from "./runs.js";

const TOKEN_PREFIX = "#token=";

async function showPage() {
  if (location.hash.startsWith(TOKEN_PREFIX)) {
    setToken(decodeURIComponent(location.hash.slice(TOKEN_PREFIX.length)));
    history.replaceState(null, "", "#/runs");
  }
  const hash = location.hash;
  const [, name = "runs", id] = hash.split("/");
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", link.hash === `#/${name}`);
  }
  document.querySelector("#sign-out").hidden = !getToken();
  const content = await createPage(name, id).catch((failure) =>
    createElement("section", {}, createError(failure.message)),
  );
  if (hash === location.hash) {
    document.querySelector("main").replaceChildren(createElement("div", {}, content));
  }
}

async function createPage(name, id) {
  if (!getToken()) return createSignInPage();
  if (name === "cluster") return createClusterPage();
  if (name === "datasets")
    return id ? createDatasetPage(decodeURIComponent(id)) : createDatasetListPage();
  return id ? createRunPage(decodeURIComponent(id)) : createRunListPage();
}

function createSignInPage() {
  const error = createError();
  const form = createElement(
    "form",
    {},
    createInput("The token in your client.json", "token", {
      type: "password",
      size: 48,
      required: "",
    }),
    createElement("button", {}, "Sign in"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    setToken(form.elements.token.value.trim());
    fetchJson(["ping"]).then(showPage, (failure) => {
      clearToken();
      error.textContent = failure.message;
    });
  });
  return createElement("section", {}, createElement("h2", {}, "Sign in"), form, error);
}

document.querySelector("#sign-out").addEventListener("click", () => {
  clearToken();
  showPage();
});
addEventListener("hashchange", showPage);
showPage();
