// From a row to its sensors, and from a sensor to its past. Both are fetched from the depots, and spend the same
// traffic allowance as the answers, so they are fetched only when asked and say how old they are.

import { Chart } from "../chart.js";
import { clock, number, plural, withUnit } from "../format.js";
import { amended, href } from "../route.js";
import { store } from "../store.js";
import { html, useMemo, useState } from "../vendor/htm-preact.js";
import { Badge, Card, More, Table, useFetch } from "./parts.js";

const SPANS = { "10 min": 600_000, hour: 3_600_000, day: 86_400_000, week: 604_800_000, month: 2_678_400_000 };
const POINTS = 240;

const DepotLink = ({ depot }) => html`<a href=${href({ view: "network", depot })}>${depot}</a>`;

/** What stands between the reader and a whole result. */
function Caveats({ fetched: { data, error, isWaiting } }) {
  if (isWaiting) return html`<p class="note"><progress /> Asking the depots…</p>`;
  if (error) return html`<p class="problem" role="alert">${error.message}</p>`;
  if (data.unreachable.length === 0 && data.incomplete) {
    return html`
      <p class="note">
        <${Badge} tone="bad">incomplete<//> Some of this period is gone from the depot, and no archive answered for it.
      </p>
    `;
  }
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

/** What each of a depot's sensors last read. */
export function Latest({ depot }) {
  const [asked, ask] = useState({ at: store.time });
  const [fetched, known] = [useFetch("latest", { depot }, asked), useFetch("sensors", { depot }).data];
  const lasts = new Map(fetched.data?.units.map((unit) => [unit.sensor, unit]));
  const line = ({ sensor, labels, rules }) => {
    const { value, time } = lasts.get(sensor) ?? {};
    const isPast = rules.some(({ above, below }) => value > (above ?? Infinity) || value < (below ?? -Infinity));
    return html`
      <tr key=${sensor}>
        <td><a href=${href({ view: "sensors", sensor })}>${sensor}</a></td>
        <td class="dim" title=${Object.values(labels).join(" · ")}>${Object.values(labels)[0]}</td>
        <td class="num">${withUnit(value, unitOf(rules))} ${isPast && html`<${Badge} tone="bad">past limit<//>`}</td>
        <td class="num dim">${time && clock(time)}</td>
      </tr>
    `;
  };
  const again = html`<button onClick=${() => ask({ at: store.time })}>Ask again</button>`;
  return html`
    <${Card} class="units" title="Its sensors at ${clock(asked.at)}" aside=${again}>
      <${Caveats} fetched=${fetched} />
      <${Table} headings=${["Sensor", "", ">Value", ">Read (UTC)"]}>${known?.sensors.map(line)}<//>
      ${known && html`<${More} count=${known.total - known.sensors.length} noun="sensor" />`}
    <//>
  `;
}

/** A sensor's unit of measure is that of the rules that apply to it. */
export const unitOf = (rules = []) => rules.find(({ unit }) => unit)?.unit ?? null;

/** The shortest span that shows an excursion, with some time before it. One that is long over is not shown up to now. */
function spanOf(excursion) {
  if (excursion === undefined) return { span: "hour", to: null };
  const { start, end } = excursion;
  const to = end !== null && store.time - end > SPANS.day ? end + SPANS.hour : null;
  return { span: Object.keys(SPANS).find((span) => SPANS[span] > 1.2 * ((to ?? store.time) - start)) ?? "month", to };
}

/** It opens on `excursion`, if there is one, and is fetched again when `turn` changes. */
export function History({ sensor, excursion, limits, unit = null, turn, children }) {
  const [{ span, to: until }, ask] = useState(spanOf(excursion));
  const to = useMemo(() => until ?? store.time, [span, until, turn]);
  const fetched = useFetch("history", { sensor, from: to - SPANS[span], to, points: POINTS });
  const choice = (other) => html`
    <button aria-current=${other === span ? "true" : null} onClick=${() => ask({ span: other, to: until })}>
      ${other}
    </button>
  `;
  const points = withGaps(fetched.data?.points ?? [], SPANS[span] / POINTS, excursion?.below == null);
  const title = fetched.data ? `${sensor} at ${fetched.data.depot}` : sensor;
  const spans = html`<nav class="tabs">${Object.keys(SPANS).map(choice)}</nav>`;
  return html`
    <${Card} class="named history" title=${title} aside=${spans}>
      ${children}
      <${Caveats} fetched=${fetched} />
      ${points.length > 0 && html`<${Chart} points=${points} marks=${limits} unit=${unit} height=${260} label="The readings of ${sensor}" />`}
      ${points.length === 0 && fetched.data?.unreachable.length === 0 && html`<p class="empty">No readings.</p>`}
    <//>
  `;
}

/**
 * Each point spans the least and greatest reading of its step. The line follows the worse of the two, since their middle
 * could hide an excursion, and it does not bridge a silence that is unusual for the sensor.
 */
function withGaps(points, step, isHighWorse) {
  const pauses = points.slice(1).map(({ time }, at) => time - points[at].time);
  const usual = Math.max(step, pauses.toSorted((a, b) => a - b)[Math.floor(pauses.length / 2)] ?? 0);
  return points.flatMap(({ time, min, max }, at) => {
    const point = { time, low: min, high: max, value: isHighWorse ? max : min, isCurrent: true };
    if (pauses[at] <= 3 * usual) return [point];
    return [point, { ...point, time: time + step }, { time: time + step + 1, value: null }];
  });
}
