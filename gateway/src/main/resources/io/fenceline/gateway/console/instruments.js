// The instrument field, which suggests keys.

import { createElement, createInput } from "./elements.js";
import { patchChildren } from "./panel.js";

export const MAX_SCAN_ROW_COUNT = 20_000;

/** Returns the control, and a function that sets its suggestions and its default. */
export function createInstrumentControl() {
  const label = createInput("Instrument", "key", { list: "instruments", autocomplete: "off" });
  const list = createElement("datalist", { id: "instruments" });
  function suggestKeys(keys) {
    const options = keys.map((value) => createElement("option", { value }));
    patchChildren(list, createElement("datalist", {}, options));
    label.control.placeholder = keys[0] ?? "";
  }
  return { control: [label, list], suggestKeys };
}

/** Lists the distinct values of `column` in the first MAX_SCAN_ROW_COUNT `rows`. */
export async function collectKeys(rows, column) {
  const keys = new Set();
  let rowCount = 0;
  for await (const row of rows) {
    if (row[column]) keys.add(row[column]);
    if (++rowCount === MAX_SCAN_ROW_COUNT) break;
  }
  return [...keys].sort();
}
