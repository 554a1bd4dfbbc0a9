// Maintenance windows, and the excursions whose pages they hold.

import { moment } from "../format.js";
import { store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { Badge, Card, useFetch } from "./parts.js";

/** @typedef {{id: string, labels: Record<string, string>, from: number, to: number, note: string, by: string}} Window */

const REFETCH_MS = 3000;

/** As they were last fetched. @type {Window[]} */
let windows = [];
/** @param {Window} it */
const hasBegun = (it) => it.from <= (store.time ?? 0);

export function Maintenance() {
  /** @type {{data?: {maintenance: Window[]}, isWaiting: boolean}} */
  const { data } = useFetch("maintenance", null, Math.floor((store.time ?? 0) / REFETCH_MS));
  windows = data?.maintenance ?? windows;
  /** @param {Window} it */
  const line = (it) => html`
    <li key=${it.id}>
      <b>${Object.entries(it.labels).map((label) => label.join("=")).join(", ") || "Every sensor"}</b>${" "}
      <small>${!hasBegun(it) && `from ${moment(it.from)} `}until ${moment(it.to)} UTC, by ${it.by}</small> <span>${it.note}</span>
    </li>
  `;
  const title = "Maintenance, during which nobody is paged";
  return windows.length > 0 && html`<${Card} title=${title} class="maintenance"><ol class="notes">${windows.map(line)}</ol><//>`;
}

/** @param {{it: {sensor: string, depot: string, end: number | null, labels: Record<string, string>}}} props */
export function Held({ it: { sensor, depot, end, labels } }) {
  /** @type {Record<string, string>} */
  const all = { ...labels, sensor, depot };
  const own = windows.find((it) => hasBegun(it) && (store.time ?? 0) < it.to && Object.entries(it.labels).every(([name, text]) => all[name] === text));
  return end === null && own && html`<${Badge} tone="open" title=${own.note}>in maintenance<//>`;
}
