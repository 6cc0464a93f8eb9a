// Signs in, and shows the page that the URL's fragment names.

import { clearToken, fetchJson, getToken, setToken } from "./api.js";
import { createClusterPage } from "./cluster.js";
import { createDatasetListPage, createDatasetPage } from "./datasets.js";
import { createElement, createError, createInput, createNote, createSection } from "./elements.js";
import { getPath } from "./location.js";
import { createRunPage } from "./run.js";
import { createRunListPage } from "./runs.js";
import { createStoragePage } from "./storage.js";
import { createSweepPage } from "./sweep.js";

const TOKEN_PREFIX = "#token=";
const RETRY_INTERVAL_MILLIS = 2000;
const TOKEN_CHECK_INTERVAL_MILLIS = 5000;

let shownPath;

function followLocation() {
  if (location.hash.startsWith(TOKEN_PREFIX)) {
    setToken(decodeURIComponent(location.hash.slice(TOKEN_PREFIX.length)));
    history.replaceState(null, "", "#/runs");
    showPage();
  } else if (getPath() === shownPath) {
    for (const section of document.querySelectorAll("section")) {
      section.dispatchEvent(new Event("parameterchange"));
    }
  } else {
    showPage();
  }
}

async function showPage(signInError) {
  shownPath = getPath();
  const [, name = "runs", id] = shownPath.split("/");
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", link.hash === `#/${name === "sweeps" ? "runs" : name}`);
  }
  document.querySelector("#sign-out").hidden = !getToken();
  // A later call detaches this element, so a slow page never replaces a newer one.
  const page = createElement("div", {}, createNote("Loading…"));
  document.querySelector("main").replaceChildren(page);
  if (getToken()) await fillPage(page, name, id);
  else page.replaceChildren(createSignInPage(signInError));
}

/** Tries again for as long as the page is shown, unless the gateway has refused a request. */
async function fillPage(page, name, id) {
  try {
    page.replaceChildren(createElement("div", {}, await createPage(name, id)));
  } catch (failure) {
    page.replaceChildren(createElement("section", {}, createError(failure.message)));
    if (failure.isRetryable ?? true) {
      setTimeout(() => page.isConnected && fillPage(page, name, id), RETRY_INTERVAL_MILLIS);
    }
  }
}

async function createPage(name, id) {
  if (name === "cluster") return createClusterPage();
  if (name === "storage") return createStoragePage();
  if (name === "sweeps" && id) return createSweepPage(decodeURIComponent(id));
  if (name === "datasets")
    return id ? createDatasetPage(decodeURIComponent(id)) : createDatasetListPage();
  return id ? createRunPage(decodeURIComponent(id)) : createRunListPage();
}

function createSignInPage(errorText) {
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
    showPage();
  });
  return createSection("Sign in", [form, createError(errorText)]);
}

function signOut(errorText) {
  clearToken();
  showPage(errorText);
}

/** Notices a revoked token on a page that does not poll. The panels report other failures. */
async function checkTokenPeriodically() {
  if (getToken()) await fetchJson(["ping"]).catch(() => {});
  setTimeout(checkTokenPeriodically, TOKEN_CHECK_INTERVAL_MILLIS);
}

document.querySelector("#sign-out").addEventListener("click", () => signOut());
addEventListener("unauthenticated", (event) => signOut(event.detail));
addEventListener("hashchange", followLocation);
followLocation();
checkTokenPeriodically();
