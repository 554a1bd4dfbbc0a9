// What only a depot's page has: whether the control room is hearing it, and each unit's reading.

import { depot } from "../depot.js";
import { duration, moment, plural, tellingLabels, withUnit } from "../format.js";
import { href } from "../route.js";
import { store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { isPastLimit, unitOf } from "./drill.js";
import { Import } from "./import.js";
import { Badge, Card, More, Trouble, useFetch } from "./parts.js";

/**
 * @typedef {{above: number | null, below: number | null, unit: string | null}} Rule
 * @typedef {{sensor: string, labels: Record<string, string>, rules: Rule[]}} Sensor
 */

const REFETCH_MS = 10_000;

export function Uplink() {
  if (depot.uplink === null) return null;
  const { is_heard, covered_to, unsent_notes } = depot.uplink;
  const since = covered_to === null ? "" : ` It has nothing since ${moment(covered_to)} UTC.`;
  return html`
    <div class="uplink">
      <${Badge} tone=${is_heard ? "good" : "bad"}>The control room ${is_heard ? "hears" : "cannot hear"} this depot<//>
      ${depot.silent.size > 0 && html`<${Badge} tone="warn">${plural(depot.silent.size, "silent sensor")}<//>`}
      ${unsent_notes > 0 && html`<${Badge} tone="open">${plural(unsent_notes, "note")} saved here, not yet sent<//>`}
      ${!is_heard && html`<p class="dim">Nobody there is paged for what happens here.${since} Readings are still being kept.</p>`}
    </div>
  `;
}

export function Readings() {
  /** @type {{data?: {sensors: Sensor[], total: number}, error?: Error, isWaiting: boolean}} */
  const fetched = useFetch("sensors", null, Math.floor((store.time ?? 0) / REFETCH_MS));
  const sensors = fetched.data?.sensors;
  if (sensors === undefined) return html`<${Trouble} fetched=${fetched} />`;
  /** @param {Sensor} it */
  const isPast = ({ sensor, rules }) => isPastLimit(depot.readings.get(sensor)?.value, rules);
  /** What needs a look comes first. @param {Sensor} it */
  const rank = (it) => (isPast(it) ? 0 : depot.silent.has(it.sensor) ? 1 : 2);
  const telling = tellingLabels(sensors);
  /** @param {Sensor} it */
  const tile = (it) => {
    const { sensor, labels, rules } = it;
    const reading = depot.readings.get(sensor);
    const silence = reading ? `silent for ${duration((store.time ?? 0) - reading.time)}` : "no reading yet";
    return html`
      <a key=${sensor} href=${href({ view: "sensors", sensor })} class=${isPast(it) ? "past" : ""}>
        <b>${sensor}</b>
        <span class="dim">${telling(labels)}</span>
        <span class="figure">${reading && withUnit(reading.value, unitOf(rules))}</span>
        <span>
          ${isPast(it) && html`<${Badge} tone="bad">past limit<//>`}
          ${depot.silent.has(sensor) && html`<${Badge} tone="warn">${silence}<//>`}
        </span>
      </a>
    `;
  };
  return html`
    <${Card} title="What each sensor reads now" class="readings">
      <nav>${sensors.toSorted((a, b) => rank(a) - rank(b)).map(tile)}</nav>
      <${More} count=${(fetched.data?.total ?? 0) - sensors.length} noun="sensor" />
    <//>
    <${Import} sensors=${sensors.map((it) => it.sensor)} />
  `;
}
