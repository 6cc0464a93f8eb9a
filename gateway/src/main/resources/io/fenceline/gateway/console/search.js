// Matches runs with the words of a search.

import { findVersion, loadVersions } from "./versions.js";

const VERSION_PATTERN = /^(.*)@(\d*)$/;

/** Returns the runs that match every word of `search`. */
export async function selectMatches(runs, search) {
  let matches = runs;
  for (const word of search.toLowerCase().split(/\s+/).filter(Boolean)) {
    const [, name = word, version] = word.match(VERSION_PATTERN) ?? [];
    matches = matches.filter((run) => matchesWord(run, name));
    if (version) {
      await loadVersions(matches);
      matches = matches.filter((run) => findVersion(run) === Number(version));
    }
  }
  return matches;
}

function matchesWord(run, word) {
  const [paramName, value] = word.split("=");
  const matchesParam = ([name, number]) =>
    name.toLowerCase() === paramName && (!value || number === Number(value));
  return (
    run.run_id.startsWith(word) ||
    [`${run.owner}:${run.flow_name}`, ...run.tags].some((text) =>
      text.toLowerCase().includes(word),
    ) ||
    Object.entries(run.params).some(matchesParam)
  );
}
