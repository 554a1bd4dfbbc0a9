// From a row to its sensors, and from a sensor to its past. Both are fetched from the depots, and spend the same
// traffic allowance as the answers, so they are fetched only while they are on show, and say how old they are.

import { get } from "../api.js";
import { Chart } from "../chart.js";
import { clock, duration, labelled, moment, number, plural, tellingLabels, withUnit } from "../format.js";
import { link } from "../live.js";
import { amended, href, route } from "../route.js";
import { SensorHistory } from "../sensor-history.js";
import { sourceOf } from "../sources.js";
import { store } from "../store.js";
import { html, useEffect, useMemo, useState } from "../vendor/htm-preact.js";
import { Badge, Card, More, Table, useFetch } from "./parts.js";

const SPANS = { "10 min": 600_000, hour: 3_600_000, day: 86_400_000, week: 604_800_000, month: 2_678_400_000 };
const LOOK_MS = 500;
const RETRY_MS = 5000;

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
  const [asked, ask] = useState({});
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
  const title = units ? `${plural(units.length, "unit")} at ${clock(fetched.at)}` : "Units";
  const again = html`<button onClick=${() => ask({})}>Ask again</button>`;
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
  const [asked, ask] = useState({});
  const [fetched, known] = [useFetch("latest", { depot }, asked), useFetch("sensors", { depot }).data];
  const lasts = new Map(fetched.data?.units.map((unit) => [unit.sensor, unit]));
  const telling = tellingLabels(known?.sensors ?? []);
  const line = ({ sensor, labels, rules }) => {
    const { value, time } = lasts.get(sensor) ?? {};
    const isPast = isPastLimit(value, rules);
    return html`
      <tr key=${sensor}>
        <td><a href=${href({ view: "sensors", sensor })}>${sensor}</a></td>
        <td class="dim labels" title=${labelled(labels).join(" · ")}>${telling(labels)}</td>
        <td class="num">${withUnit(value, unitOf(rules))} ${isPast && html`<${Badge} tone="bad">past limit<//>`}</td>
        <td class="num dim">${time && clock(time)}</td>
      </tr>
    `;
  };
  const again = html`<button onClick=${() => ask({})}>Ask again</button>`;
  return html`
    <${Card} class="units" title=${fetched.data ? `Its sensors at ${clock(fetched.at)}` : "Its sensors"} aside=${again}>
      <${Caveats} fetched=${fetched} />
      <${Table} headings=${["Sensor", "", ">Value", ">Read (UTC)"]}>${known?.sensors.map(line)}<//>
      ${known && html`<${More} count=${known.total - known.sensors.length} noun="sensor" />`}
    <//>
  `;
}

export const isPastLimit = (value, rules) =>
  rules.some(({ above, below }) => value > (above ?? Infinity) || value < (below ?? -Infinity));

/** A sensor's unit of measure is that of the rules that apply to it. */
export const unitOf = (rules = []) => rules.find(({ unit }) => unit)?.unit ?? null;

/** The shortest span that shows an excursion, with some time before it. One that is long over is not shown up to now. */
function spanOf(excursion) {
  if (excursion === undefined) return { span: "hour", to: null };
  const { start, end } = excursion;
  const to = end !== null && store.time - end > SPANS.day ? end + SPANS.hour : null;
  return { span: Object.keys(SPANS).find((span) => SPANS[span] > 1.2 * ((to ?? store.time) - start)) ?? "month", to };
}

/** Keeps a sensor's readings up to date while the page can be seen. */
function useHistory(sensor, span, until) {
  const history = useMemo(() => new SensorHistory(span, until), [sensor, span, until]);
  useEffect(() => {
    const stop = new AbortController();
    const ask = (wanted) => get("history", { sensor, ...wanted }, stop.signal);
    const look = async () => {
      if (stop.signal.aborted || history.isFinal) return;
      // With no root, the time to ask about is not known.
      if (document.hidden || !link.isLive()) return setTimeout(look, LOOK_MS);
      await history.refresh(store.time, ask);
      dispatchEvent(new Event("redraw"));
      setTimeout(look, history.error ? RETRY_MS : history.period);
    };
    look();
    return () => stop.abort();
  }, [history]);
  return history;
}

/** The newest readings that the chart has, and how far it can be trusted to have the newest. */
function Freshness({ sensor, history, unit }) {
  const { data, asOf, isFinal } = history;
  const [newest, source] = [history.points.at(-1), sourceOf(data.depot)];
  const values = newest && `${newest.min < newest.max ? `${number(newest.min)} to ` : ""}${withUnit(newest.max, unit)}`;
  if (isFinal) return html`<p class="facts freshness"><span>It ends at <b>${moment(history.until)} UTC</b></span></p>`;
  return html`
    <p class="facts freshness">
      ${newest && html`<span>last read <b>${values}</b> in the ${duration(newest.step)} from ${moment(newest.time)} UTC</span>`}
      <span>
        ${asOf !== undefined && `as of ${duration(store.time - asOf)} ago `}
        ${history.isBehind(store.time) && html`<${Badge} tone="warn">not current<//>`}
        ${sensor in (source?.silent ?? {}) && html`<${Badge} tone="warn">silent<//>`}
      </span>
    </p>
  `;
}

/** It opens on `excursion`, if there is one, unless the address has a span. */
export function History({ sensor, excursion, limits, unit = null, children }) {
  const [{ span: fitting, to: until }] = useState(spanOf(excursion));
  const span = Object.hasOwn(SPANS, route().span) ? route().span : fitting;
  const history = useHistory(sensor, SPANS[span], until);
  const { data, error } = history;
  const choice = (other) => html`
    <a href=${amended({ span: other })} aria-current=${other === span ? "true" : null}>${other}</a>
  `;
  const read = withGaps(history.points, history.step, until ?? history.asOf ?? store.time, excursion?.below == null);
  // The axis runs to the present, so that a time with no readings shows as one.
  const end = until ?? store.time;
  const points = [...read, ...(read.at(-1)?.time < end ? [{ time: end, value: null }] : [])];
  const title = data ? `${sensor} at ${data.depot}` : sensor;
  const spans = html`<nav class="tabs">${Object.keys(SPANS).map(choice)}</nav>`;
  return html`
    <${Card} class="named history" title=${title} aside=${spans}>
      ${children}
      <${Caveats} fetched=${{ data, error, isWaiting: !data && !error }} />
      ${read.length > 0 && html`<${Chart} points=${points} marks=${limits} unit=${unit} height=${260} label="The readings of ${sensor}" />`}
      ${read.length === 0 && data?.unreachable.length === 0 && html`<p class="empty">No readings.</p>`}
      ${data && html`<${Freshness} sensor=${sensor} history=${history} unit=${unit} />`}
    <//>
  `;
}

/**
 * Each step is a level stretch from its least reading to its greatest. The line follows the worse of the two, since their middle
 * could hide an excursion, and it does not bridge a silence that is unusual for the sensor.
 */
function withGaps(points, longestStep, asOf, isHighWorse) {
  const pauses = points.slice(1).map(({ time }, at) => time - points[at].time);
  const usual = Math.max(longestStep, pauses.toSorted((a, b) => a - b)[Math.floor(pauses.length / 2)] ?? 0);
  return points.flatMap(({ time, min, max, step }, at) => {
    const level = { low: min, high: max, value: isHighWorse ? max : min, isCurrent: true };
    const end = Math.max(time + 1, Math.min(time + step - 1, asOf));
    const gap = pauses[at] <= 3 * usual ? [] : [{ time: end + 1, value: null }];
    return [{ ...level, time }, { ...level, time: end }, ...gap];
  });
}
