// Calls the gateway's HTTP API. The token lives only as long as the browser tab.

const TOKEN_KEY = "fenceline-token";

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

export async function fetchJson(segments, query = {}) {
  return (await sendRequest(segments, query)).json();
}

/** Downloads at most `maxRowCount` rows of a table. */
export async function fetchRows(segments, query, maxRowCount) {
  const response = await sendRequest(segments, { ...query, format: "jsonl" });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const rows = [];
  let partialLine = "";
  while (rows.length < maxRowCount) {
    const { done, value } = await reader.read();
    if (done) return rows;
    const lines = (partialLine + value).split("\n");
    partialLine = lines.pop();
    for (const line of lines) rows.push(JSON.parse(line, keepExactRecordId));
  }
  await reader.cancel();
  return rows.slice(0, maxRowCount);
}

function keepExactRecordId(name, value, context) {
  return name === "record_id" ? (context?.source ?? value) : value;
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
