// The console's state lives in the URL's fragment: #/PAGE/ID?PARAMETERS.

const DEFAULT_PATH = "#/runs";

export const getPath = () => location.hash.split("?", 1)[0] || DEFAULT_PATH;

export function getParameters() {
  return Object.fromEntries(new URLSearchParams(location.hash.replace(/^[^?]*/, "")));
}

/** Returns the current fragment with `changes` applied. An empty value removes its parameter. */
export function createFragment(changes) {
  const query = encodeQuery({ ...getParameters(), ...changes });
  return getPath() + (query && `?${query}`);
}

export function setParameters(changes) {
  location.hash = createFragment(changes);
}

/** Omits empty values. */
export function encodeQuery(parameters) {
  return String(new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)));
}
