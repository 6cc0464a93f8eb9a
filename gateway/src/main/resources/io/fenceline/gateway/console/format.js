// Formats values for display. Times are UTC.

const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];

export const formatCount = (count) => count.toLocaleString("en-US");

/** Formats evenly spaced `ticks` with the significant digits that tell them apart. */
export function formatTicks(ticks) {
  const magnitude = Math.max(...ticks.map(Math.abs));
  const step = ticks[1] - ticks[0];
  const digitCount = step ? Math.min(17, Math.ceil(Math.log10(magnitude / step)) + 2) : 15;
  const notation = magnitude >= 1e15 || magnitude < 1e-6 ? "scientific" : "standard";
  const format = new Intl.NumberFormat("en-US", { maximumSignificantDigits: digitCount, notation });
  return ticks.map(format.format);
}

export function formatTime(time) {
  return time == null ? null : new Date(time).toISOString().slice(0, 19) + "Z";
}

export const formatPreciseTime = (time) => new Date(time).toISOString().replace(".000Z", "Z");

export const formatValue = (value) => (value == null ? null : String(+value.toPrecision(6)));

export function formatDuration(millis) {
  if (millis == null) return null;
  if (Math.abs(millis) < 1) return `${Number(millis.toPrecision(2))} ms`;
  if (Math.abs(millis) < 1000) return `${Math.round(millis)} ms`;
  const [size, unit] = [
    [86_400_000, "d"],
    [3_600_000, "h"],
    [60_000, "min"],
    [1000, "s"],
  ].find(([size]) => Math.abs(millis) >= size);
  return `${Number((millis / size).toFixed(2))} ${unit}`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log10(byteCount || 1) / 3));
  return `${Number((byteCount / 1000 ** exponent).toFixed(1))} ${BYTE_UNITS[exponent]}`;
}

export function formatPairs(object) {
  return Object.entries(object)
    .map(([name, value]) => `${name}=${value}`)
    .join(" ");
}
