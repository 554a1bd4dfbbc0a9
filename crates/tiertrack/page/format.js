// Numbers and times as people read them. Times are shown in UTC, as windows are cut.

const formats = [0, 1, 2, 3].map((digits) => new Intl.NumberFormat("en", { maximumFractionDigits: digits }));
const natural = new Intl.Collator("en", { numeric: true });

export const byName = natural.compare;
export const number = (value, digits = 3) => (value == null ? "—" : formats[digits].format(value).replace("-", "−"));
export const withUnit = (value, unit) => (unit && value != null ? `${number(value)} ${unit}` : number(value));
export const plural = (count, noun, nouns = `${noun}s`) => `${number(count)} ${count === 1 ? noun : nouns}`;
export const clock = (time) => new Date(time).toISOString().slice(11, 19);
export const moment = (time) => `${new Date(time).toISOString().slice(0, 10)} ${clock(time)}`;
/** The same on the clocks of a time zone. Swedish writes it in that form. */
export const local = (time, timeZone) => (timeZone === "UTC" ? moment(time) : new Date(time).toLocaleString("sv", { timeZone }));
export const rate = (bytes) => (bytes >= 1000 ? `${number(bytes / 1000, 1)} kB/s` : `${number(bytes, 1)} B/s`);
/** Labels with their columns' names. Empty ones are left out. */
export const labelled = (labels) =>
  Object.entries(labels).flatMap(([name, text]) => (text ? `${name}=${text.includes(" ") ? `'${text}'` : text}` : []));
/** A label that is a number keeps its column's name, so that it is not taken for a reading. */
export const groupName = (group) =>
  Object.entries(group)
    .map(([name, text]) => (text === "" ? "''" : Number.isNaN(Number(text)) ? text : `${name}=${text}`))
    .join(" · ") || "all";

/** Rounded outward, so that what is shown still holds the truth. A value is "exact" only if all its digits are shown. */
export function interval({ low, high, partialSince, superseded }) {
  if (superseded) return low === null ? `at most ${number(high)}` : `at least ${number(low)}`;
  if (low === null) return partialSince ? "nothing yet" : "no readings";
  if (low === high && Math.abs(Number(low.toFixed(3)) - low) < 1e-9) return partialSince ? "so far" : "exact";
  const scale = high - low >= 20 ? 1 : 1000;
  // Adding zero keeps "−0" from being shown.
  return `${number(Math.floor(low * scale + 1e-6) / scale)} to ${number(Math.ceil(high * scale - 1e-6) / scale + 0)}`;
}

/** With no more digits than the interval can support. */
export function estimate({ value, low, high }) {
  const width = (high ?? value) - (low ?? value);
  return number(value, width >= 20 ? 0 : width >= 0.05 ? 2 : 3);
}

/** Within a twentieth of the truth, since stock is kept or thrown away by it. */
export function duration(ms) {
  if (ms === null) return "never";
  const seconds = Math.max(0, ms) / 1000;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  const inTwo = (large, largeName, small, smallName) => {
    const rest = Math.floor((seconds % large) / small);
    return `${Math.floor(seconds / large)} ${largeName}${rest ? ` ${rest} ${smallName}` : ""}`;
  };
  if (seconds < 1200) return inTwo(60, "min", 1, "s");
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172_800 ? inTwo(3600, "h", 60, "min") : inTwo(86_400, "days", 3600, "h");
}

/** Gives a sensor's labels, without those that all of these have alike, such as their region. */
export function tellingLabels(sensors) {
  const names = Object.keys(sensors[0]?.labels ?? {});
  const telling = names.filter((name) => sensors.length === 1 || sensors.some((it) => it.labels[name] !== sensors[0].labels[name]));
  return (labels) => labelled(Object.fromEntries(telling.map((name) => [name, labels[name]]))).join(" · ");
}

export function limits({ above, below }) {
  const sides = [above != null && `above ${number(above)}`, below != null && `below ${number(below)}`];
  return sides.filter(Boolean).join(" or ");
}

/**
 * The labels that choose a token's or a maintenance's sensors.
 * @param {Record<string, string | string[]>} labels
 */
export const selector = (labels) => Object.entries(labels).map(([name, texts]) => `${name}=${[texts].flat().join(" or ")}`).join(", ");
