// Who changed what and why, between two dates.

import { request } from "../api.js";
import { moment, number } from "../format.js";
import { amend } from "../route.js";
import { store } from "../store.js";
import { html, useState } from "../vendor/htm-preact.js";
import { Card, Table, Trouble, useFetch } from "./parts.js";

const REFETCH_MS = 10_000;
const DAY_MS = 86_400_000;
const HEADINGS = ["Time, UTC", "By", "Action", "Subject", "Field", "Before", "After", "Reason"];

/** @typedef {{time: number, by: string, action: string, subject: string, field: string, before: string, after: string, reason: string}} Row */

/**
 * From the start of one day to the end of another, in UTC.
 * @param {{from?: string, to?: string}} dates
 * @returns {Record<string, string>}
 */
function period({ from = "", to = "" }) {
  const ends = Object.entries({ from: Date.parse(from), to: Date.parse(to) + DAY_MS - 1 });
  return Object.fromEntries(ends.filter(([, time]) => Number.isFinite(time)).map(([name, time]) => [name, String(time)]));
}

/** @param {Record<string, string>} times */
async function download(times) {
  const reply = await request(`audit/fields?${new URLSearchParams(times)}`, { signal: new AbortController().signal });
  const href = URL.createObjectURL(await /** @type {Response} */ (reply).blob());
  Object.assign(document.createElement("a"), { href, download: "audit.csv" }).click();
  URL.revokeObjectURL(href);
}

/** @param {Row} it */
const line = (it) => html`
  <tr>${[moment(it.time), it.by, it.action, it.subject, it.field, it.before, it.after, it.reason].map((text) => html`<td>${text}</td>`)}</tr>
`;

/** @param {{at: {from?: string, to?: string}}} props */
export function Audit({ at }) {
  const [problem, setProblem] = useState("");
  const fetched = useFetch("audit/newest", period(at), Math.floor((store.time ?? 0) / REFETCH_MS));
  const { data } = /** @type {{data?: {rows: Row[], has_more: boolean}}} */ (fetched);
  /** @param {"from" | "to"} name */
  const date = (name) => html`
    <label>${name}${" "}
      <input type="date" name=${name} defaultValue=${at[name] ?? ""}
        onChange=${(/** @type {{target: HTMLInputElement}} */ event) => amend({ [name]: event.target.value || null })} />
    </label>
  `;
  const save = () => download(period(at)).then(() => setProblem(""), (error) => setProblem(error.message));
  const controls = html`<div class="controls">${date("from")}${date("to")}<button onClick=${save}>Save as CSV</button></div>`;
  return html`
    <${Card} title="Who changed what, newest first" class="audit" aside=${controls}>
      ${problem && html`<p class="problem" role="alert">It was not saved: ${problem}.</p>`}
      <${Trouble} fetched=${fetched} />
      ${data && html`<${Table} headings=${HEADINGS}>${data.rows.map(line)}<//>`}
      ${data?.rows.length === 0 && html`<p class="empty">No changes.</p>`}
      ${data?.has_more && html`<p class="note">These are the first ${number(data.rows.length)} rows. The CSV has them all.</p>`}
    <//>
  `;
}
