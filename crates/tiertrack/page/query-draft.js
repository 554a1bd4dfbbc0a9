// A query that is being edited. A draft holds only the fields that its author has changed, and the text that they were
// changed from. So whatever they left alone is sent back to the letter, and a colleague's edit can be put beneath theirs.

import { Drafts } from "./drafts.js";

/**
 * @typedef {{above?: number, below?: number}} Alarm
 * @typedef {{name: string, revision: string, alarm?: Alarm, [key: string]: unknown}} Text As the root lists it.
 * @typedef {object} Draft
 * @property {Text | null} base Null if the query does not exist.
 * @property {Record<string, string>} edits By field, as typed.
 * @property {string} [notice] Why the last attempt did not save it, if that was through no fault in a field.
 * @property {boolean} [isUnanswered] The root gave no answer to that attempt.
 */

const FIELDS = ["sql", "within", "every", "zone", "from", "over", "for", "above", "below"];
/** What the root says of a query, beside its text. */
const NOT_TEXT = ["name", "id", "revision", "since", "warnings"];

/** By the query's name. That of a new one is under "". @type {Drafts<Draft>} */
export const queryDrafts = new Drafts("query");

/**
 * A bound as it is typed: `2`, `0.5%`, or `least=0.1, total=2%`.
 * @param {unknown} within
 * @returns {string}
 */
export function withinText(within) {
  if (typeof within !== "object" || within === null) return String(within ?? "");
  return Object.entries(within).map((pair) => pair.join("=")).join(", ");
}

/**
 * The reverse. What is no bound is left for the root to refuse.
 * @param {string} typed
 * @returns {unknown}
 */
function parseWithin(typed) {
  const pairs = typed.split(",").map((pair) => pair.split("=").map((side) => side.trim()));
  if (pairs.some((pair) => pair.length !== 2)) return typed && Number.isFinite(Number(typed)) ? Number(typed) : typed;
  return Object.fromEntries(pairs.map(([alias, bound]) => [alias, parseWithin(bound)]));
}

/**
 * What a field shows.
 * @param {Draft} draft
 * @param {string} field
 */
export function shown({ base, edits }, field) {
  /** @type {Record<string, unknown>} */
  const fields = { ...base, ...base?.alarm, within: withinText(base?.within) };
  return edits[field] ?? String(fields[field] ?? "");
}

/**
 * The draft after some typing, or null if it then changes nothing.
 * @param {Draft} draft
 * @param {string} field
 * @param {string} typed
 * @returns {Draft | null}
 */
export function edited(draft, field, typed) {
  const edits = { ...draft.edits, [field]: typed };
  if (typed === shown({ base: draft.base, edits: {} }, field)) delete edits[field];
  return Object.keys(edits).length ? { ...draft, edits, isUnanswered: false } : null;
}

/**
 * The body of the request that saves it.
 * @param {Draft} draft
 */
export function toText({ base, edits }) {
  const text = Object.fromEntries(Object.entries(base ?? {}).filter(([key]) => !NOT_TEXT.includes(key)));
  const alarm = { ...base?.alarm };
  for (const field of FIELDS.filter((field) => field in edits)) {
    const typed = edits[field].trim() || undefined;
    if (field === "above" || field === "below") alarm[field] = typed === undefined ? undefined : Number(typed);
    else text[field] = field === "within" && typed ? parseWithin(typed) : typed;
  }
  return { ...text, alarm: (alarm.above ?? alarm.below) === undefined ? undefined : alarm };
}

/**
 * The headers that keep a request from undoing what its author has not seen.
 * @param {Draft} draft
 * @returns {Record<string, string>}
 */
export const precondition = ({ base }) => (base ? { "if-match": `"${base.revision}"` } : { "if-none-match": "*" });

/**
 * The same edits on top of what a colleague has made of the query, with a notice of what that is.
 * @param {Draft} draft
 * @param {Text | null} theirs
 * @returns {Draft}
 */
export function rebased(draft, theirs) {
  if (theirs === null) {
    const edits = Object.fromEntries(["name", ...FIELDS].map((field) => [field, shown(draft, field)]));
    return { base: null, edits, notice: "Not saved: someone has deleted this query. Save again to add it afresh." };
  }
  /** @type {(base: Text | null, field: string) => string} */
  const of = (base, field) => shown({ base, edits: {} }, field);
  const changes = FIELDS.filter((field) => of(theirs, field) !== of(draft.base, field)).map(
    (field) => `${field} is now ${of(theirs, field) || "empty"}${field in draft.edits ? " (yours would replace this)" : ""}`,
  );
  const notice = [
    "Nothing was changed: someone else has edited this query meanwhile.",
    ...changes,
    "The form now has their changes, with yours on top. Check it, and try again.",
  ];
  return { base: theirs, edits: draft.edits, notice: notice.join("\n") };
}
