// Readings that a depot keeps and cannot judge yet. Their number comes with the answers, and the rest is fetched.

import { moment, number } from "../format.js";
import { html, useState } from "../vendor/htm-preact.js";
import { Card, Table, useFetch } from "./parts.js";

/** @typedef {{sensor: string, reason: string, count: number, first: number, last: number}} Group */

/** @type {Record<string, string>} */
const REASONS = {
  hole: "May have counted in log that is out of reach",
  moved_here: "May have counted at a depot that the sensor has come from",
  retired: "Dated after the sensor was retired",
  moved_away: "To be passed on to the sensor's new depot",
  clock: "Ahead of a clock that has yet to be confirmed",
  suspect: "Came under a revoked key, or from a depot that the sensor had long left, where it may be a twin",
  twin: "Has no time, and may be the same message as an equal one that has counted",
  judging: "About to be judged",
};

/** @param {Group} group */
const line = ({ sensor, reason, count, first, last }) => html`
  <tr>
    <td>${sensor}</td>
    <td class="num">${number(count)}</td>
    <td>${REASONS[reason]}<div class="dim">${moment(first)} to ${moment(last)} UTC</div></td>
  </tr>
`;

/** @param {{source: {depot: string, pending: number}}} props */
export function Pending({ source: { depot, pending } }) {
  const [asked, ask] = useState({});
  /** @type {{data?: {groups: Group[]}, error?: Error, isWaiting: boolean}} */
  const { data, error, isWaiting } = useFetch("pending", { depot }, asked);
  const button = html`<button onClick=${() => ask({})}>Ask again</button>`;
  return html`
    <${Card} class="pending" title="Pending readings" aside=${button}>
      <p class="note">
        ${number(pending)} kept, and not in the answers yet. <code>tiertrack pending</code> can accept or discard them.
      </p>
      ${isWaiting && html`<p class="note"><progress /> Asking the depot…</p>`}
      ${error && html`<p class="problem" role="alert">${error.message}</p>`}
      ${data && html`<${Table} headings=${["Sensor", ">Readings", "Why"]}>${data.groups.map(line)}<//>`}
    <//>
  `;
}
