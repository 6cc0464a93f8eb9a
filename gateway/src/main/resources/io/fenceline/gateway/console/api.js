// Calls the gateway's HTTP API. The token lives only as long as the browser tab.

import { encodeQuery } from "./location.js";

const TOKEN_KEY = "fenceline-token";
/** A browser refuses other characters in a header, such as curly quotes. */
const TOKEN_PATTERN = /^[!-~]+$/;
const INVALID_TOKEN = { code: "UNAUTHENTICATED", message: "The token is not valid", retryable: false };
const JSON_TIMEOUT_MILLIS = 60_000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

export async function fetchJson(segments, query = {}) {
  return (await sendRequest(segments, query, AbortSignal.timeout(JSON_TIMEOUT_MILLIS))).json();
}

export async function fetchText(segments, query) {
  return (await sendRequest(segments, query)).text();
}

/** Yields the rows of a table as they arrive. `reviver` is that of `JSON.parse`. */
export async function* streamRows(segments, query, reviver) {
  const response = await sendRequest(segments, { ...query, format: "jsonl" });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  try {
    while (true) {
      const { done, value } = await reader.read();
      if (done) return;
      const lines = (partialLine + value).split("\n");
      partialLine = lines.pop();
      for (const line of lines) yield JSON.parse(line, reviver);
    }
  } finally {
    await reader.cancel();
  }
}

/** A reviver that keeps the text of a number that is too large to be an exact integer. */
export function keepExactIntegers(_, value, context) {
  const isInexact = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isInexact ? (context?.source ?? value) : value;
}

/** Dispatches `unauthenticated` on the window if the gateway refuses the current token. */
async function sendRequest(segments, query, signal) {
  const token = getToken();
  const url = `v1/${segments.map(encodeURIComponent).join("/")}?${encodeQuery(query)}`;
  const headers = { Authorization: `Bearer ${token}` };
  const response = TOKEN_PATTERN.test(token) ? await fetch(url, { headers, signal }) : null;
  if (response?.ok) return response;
  const { code, message, retryable } = response ? await response.json() : INVALID_TOKEN;
  const text = `${code}: ${message}`;
  if (code === "UNAUTHENTICATED" && token === getToken()) {
    dispatchEvent(new CustomEvent("unauthenticated", { detail: text }));
  }
  throw Object.assign(new Error(text), { code, isRetryable: retryable });
}
