// From a row to its sensors, and from a sensor to its past. Both are fetched from the depots, and spend the same
// traffic allowance as the answers, so they are fetched only when asked and say how old they are.

import { Chart } from "../chart.js";
import { clock, number, plural } from "../format.js";
import { amended, href } from "../route.js";
import { store } from "../store.js";
import { html, useState } from "../vendor/htm-preact.js";
import { Badge, Card, Table, useFetch } from "./parts.js";

const SPANS = { hour: 3_600_000, day: 86_400_000, week: 604_800_000, month: 2_678_400_000 };
const POINTS = 240;

const DepotLink = ({ depot }) => html`<a href=${href({ view: "network", depot })}>${depot}</a>`;

/** What stands between the reader and a whole result. */
function Caveats({ fetched: { data, error, isWaiting } }) {
  if (isWaiting) return html`<p class="note"><progress /> Asking the depots…</p>`;
  if (error) return html`<p class="problem" role="alert">${error.message}</p>`;
  if (data.unreachable.length === 0) return null;
  return html`
    <p class="note unreachable">
      <${Badge} tone="bad">incomplete<//> ${plural(data.unreachable.length, "depot")} could not be reached:
      ${data.unreachable.map((depot) => [" ", html`<${DepotLink} depot=${depot} />`])}
    </p>
  `;
}

export function Units({ query, group, chosen }) {
  const [asked, ask] = useState({ at: store.time });
  const fetched = useFetch("units", { query, group }, asked);
  const units = fetched.data?.units;
  const line = ({ depot, sensor, value, time }) => html`
    <tr key=${sensor} aria-selected=${sensor === chosen}>
      <td><a href=${amended({ sensor })}>${sensor}</a></td>
      <td><${DepotLink} depot=${depot} /></td>
      <td class="num">${number(value)}</td>
      <td class="num dim">${clock(time)}</td>
    </tr>
  `;
  const title = units ? `${plural(units.length, "unit")} at ${clock(fetched.turn.at)}` : "Units";
  const again = html`<button onClick=${() => ask({ at: store.time })}>Ask again</button>`;
  const headings = ["Sensor", "Depot", ">Value", ">Read (UTC)"];
  return html`
    <${Card} class="units" title=${title} aside=${again}>
      <${Caveats} fetched=${fetched} />
      ${units?.length > 0 && html`<${Table} headings=${headings}>${units.map(line)}<//>`}
      ${fetched.data?.truncated && html`<p class="note">There are more than these.</p>`}
    <//>
  `;
}

export function History({ sensor, children }) {
  const [{ span, to }, ask] = useState({ span: "hour", to: store.time });
  const fetched = useFetch("history", { sensor, from: to - SPANS[span], to, points: POINTS });
  const choice = (other) => html`
    <button aria-current=${other === span ? "true" : null} onClick=${() => ask({ span: other, to: store.time })}>
      ${other}
    </button>
  `;
  const points = withGaps(fetched.data?.points ?? [], SPANS[span] / POINTS);
  const title = fetched.data ? `${sensor} at ${fetched.data.depot}` : sensor;
  const spans = html`<nav class="tabs">${Object.keys(SPANS).map(choice)}</nav>`;
  return html`
    <${Card} class="named history" title=${title} aside=${spans}>
      ${children}
      <${Caveats} fetched=${fetched} />
      ${points.length > 0 && html`<${Chart} points=${points} height=${220} label="The readings of ${sensor}" />`}
      ${points.length === 0 && fetched.data?.unreachable.length === 0 && html`<p class="empty">No readings.</p>`}
    <//>
  `;
}

/** Each point spans the least and greatest reading of its step. A line must not bridge a silence that is unusual for it. */
function withGaps(points, step) {
  const pauses = points.slice(1).map(({ time }, at) => time - points[at].time);
  const usual = Math.max(step, pauses.toSorted((a, b) => a - b)[Math.floor(pauses.length / 2)] ?? 0);
  return points.flatMap(({ time, min, max }, at) => {
    const point = { time, low: min, high: max, value: (min + max) / 2, isCurrent: true };
    if (pauses[at] <= 3 * usual) return [point];
    return [point, { ...point, time: time + step }, { time: time + step + 1, value: null }];
  });
}
