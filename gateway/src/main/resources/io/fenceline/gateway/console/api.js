// Calls the gateway's HTTP API. The token lives only as long as the browser tab.

const TOKEN_KEY = "fenceline-token";

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

export async function fetchJson(segments, query = {}) {
  return (await sendRequest(segments, query)).json();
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

async function sendRequest(segments, query) {
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
  const response = await fetch(`v1/${segments.map(encodeURIComponent).join("/")}?${parameters}`, {
    headers: { Authorization: `Bearer ${getToken()}` },
  });
  if (!response.ok) {
    const { code, message } = await response.json();
    throw new Error(`${code}: ${message}`);
  }
  return response;
}
