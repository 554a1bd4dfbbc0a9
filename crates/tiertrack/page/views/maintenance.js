// Maintenance windows, and the excursions whose pages they hold.

import { moment, selector } from "../format.js";
import { store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { Badge, Card } from "./parts.js";

/** @typedef {{id: string, labels: Record<string, string | string[]>, from: number, to: number, note: string, by: string}} Window */

/** @param {Window} it */
const hasBegun = (it) => it.from <= (store.time ?? 0);

export function Maintenance() {
  const { maintenance: windows, unmatched } = store.maintenance;
  /** @param {Window} it */
  const line = (it) => html`
    <li key=${it.id}>
      <b>${selector(it.labels) || "Every sensor"}</b>${" "}
      <small>${!hasBegun(it) && `from ${moment(it.from)} `}until ${moment(it.to)} UTC, by ${it.by}</small> <span>${it.note}</span>
      ${unmatched?.includes(it.id) && html`<${Badge} tone="warn">no sensor has these labels<//>`}
    </li>
  `;
  const title = "Maintenance, during which excursions page nobody";
  return windows.length > 0 && html`<${Card} title=${title} class="maintenance"><ol class="notes">${windows.map(line)}</ol><//>`;
}

/** @param {{it: {maintenance?: string}}} props */
export function Held({ it: { maintenance } }) {
  const own = store.maintenance.maintenance.find((it) => it.id === maintenance && (store.time ?? 0) < it.to);
  return own && html`<${Badge} tone="open" title=${own.note}>in maintenance<//>`;
}
