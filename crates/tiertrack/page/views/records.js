// A sensor's or a depot's past between two dates, from the archive: as a report, as CSV, and on a chart.

import { reader, request } from "../api.js";
import { Chart } from "../chart.js";
import { local } from "../format.js";
import { store } from "../store.js";
import { html, useRef, useState } from "../vendor/htm-preact.js";
import { Badge, Card } from "./parts.js";

const DAY_MS = 86_400_000;
const OWN_ZONE = new Intl.DateTimeFormat().resolvedOptions().timeZone;
const ZONES = [...new Set([OWN_ZONE, "UTC", ...Intl.supportedValuesOf("timeZone")])];
/** Up to so many days, a chart's steps have this length. */
const STEPS = /** @type {const} */ ([[1, "5m", 300_000], [31, "1h", 3_600_000], [Infinity, "1d", DAY_MS]]);

/** @typedef {{from: string, to: string, zone: string, min?: string, max?: string}} Chosen The dates are the first and the last. */
/** @typedef {{window: string, least: number, greatest: number}} Row */
/** @typedef {{lacks?: string, problem?: string, isWaiting?: boolean, chart?: {points: object[], zone: string}}} Outcome */

/** @param {string} text */
const quoted = (text) => `'${text.replaceAll("'", "''")}'`;
/** @param {string} zone */
const today = (zone) => local(store.time ?? Date.now(), zone).slice(0, 10);

/**
 * The last millisecond of a day. Its time on the clock may come twice, or not at all.
 * @param {string} day
 * @param {string} zone
 */
export function endOf(day, zone) {
  let [within, past] = [Date.parse(day), Date.parse(day) + 2 * DAY_MS];
  while (past - within > 1) {
    const middle = Math.floor((within + past) / 2);
    [within, past] = local(middle, zone).slice(0, 10) > day ? [within, middle] : [middle, past];
  }
  return within;
}

/**
 * What is still to come is no part of a period.
 * @param {Chosen} chosen
 */
const period = ({ from, to, zone }) => ({ from, to: String(to < today(zone) ? endOf(to, zone) : store.time), zone });

/**
 * The reader has a time limit of its own.
 * @param {string} route
 * @param {Record<string, string>} parameters
 * @returns {Promise<Response>}
 */
async function fetched(route, parameters) {
  const query = new URLSearchParams({ ...parameters, partial: "true" });
  return /** @type {Response} */ (await request(`${route}?${query}`, { at: reader, signal: new AbortController().signal }));
}

/** @param {Response} reply */
const lacksOf = (reply) => decodeURIComponent(reply.headers.get("tiertrack-lacks") ?? "");

/**
 * @param {Response} reply
 * @param {string} download The file's name.
 * @returns {Promise<Outcome>}
 */
async function save(reply, download) {
  const href = URL.createObjectURL(await reply.blob());
  Object.assign(document.createElement("a"), { href, download }).click();
  URL.revokeObjectURL(href);
  return { lacks: lacksOf(reply) };
}

/**
 * Each step is a level stretch. The line does not bridge a wait that is unusual for the sensor.
 * @param {Row[]} rows
 * @param {number} step
 */
function pointsOf(rows, step) {
  const times = rows.map((row) => Date.parse(row.window));
  const waits = times.slice(1).map((time, at) => time - times[at]);
  const usual = waits.toSorted((a, b) => a - b)[Math.floor((waits.length - 1) / 2)] ?? step;
  return rows.flatMap(({ least, greatest }, at) => {
    const [level, end] = [{ low: least, high: greatest, value: greatest, isCurrent: true }, times[at] + Math.min(step, waits[at] ?? step) - 2];
    const gap = waits[at] > 1.5 * usual ? [{ time: end + 1, value: null }] : [];
    return [{ ...level, time: times[at] }, { ...level, time: end }, ...gap];
  });
}

/**
 * Give a `sensor`, with the `limits` of its rules, or a `depot`.
 * @param {{sensor?: string, depot?: string, limits?: {above?: number, below?: number}[], unit?: string | null}} props
 */
export function Records({ sensor, depot = "", limits = [], unit = null }) {
  const [form, [outcome, setOutcome]] = [useRef(), useState({})];
  if (reader === undefined) return null;
  const { lacks, problem, isWaiting, chart } = /** @type {Outcome} */ (outcome);
  const subject = { [sensor === undefined ? "depot" : "sensor"]: sensor ?? depot };
  const name = (/** @type {Chosen} */ { from, to }) => `${sensor ?? depot} ${from} to ${to}`;

  /** @type {Record<string, (chosen: Chosen) => Promise<Outcome>>} */
  const actions = {
    async Report(chosen) {
      const range = Object.entries({ min: chosen.min, max: chosen.max }).filter(([, limit]) => limit);
      return save(await fetched("report", { ...subject, ...period(chosen), ...Object.fromEntries(range) }), `${name(chosen)}.html`);
    },
    async "Download CSV"(chosen) {
      const figures = "count(*) AS readings, min(value) AS least, avg(value) AS mean, max(value) AS greatest";
      const sql = `SELECT sensor, ${figures} FROM readings WHERE depot = ${quoted(depot)} GROUP BY sensor`;
      const reply = sensor === undefined ? fetched("ask", { sql, every: "1h", ...period(chosen) }) : fetched("record", { sensor, ...period(chosen) });
      return save(await reply, `${name(chosen)}.csv`);
    },
    ...(sensor !== undefined && {
      async Chart(chosen) {
        const days = (Date.parse(chosen.to) - Date.parse(chosen.from)) / DAY_MS + 1;
        const [, every, step] = STEPS.find(([most]) => days <= most) ?? STEPS[0];
        const sql = `SELECT min(value) AS least, max(value) AS greatest FROM readings WHERE sensor = ${quoted(sensor)}`;
        const reply = await fetched("ask", { sql, every, format: "json", ...period(chosen) });
        return { lacks: lacksOf(reply), chart: { points: pointsOf((await reply.json()).rows, step), zone: chosen.zone } };
      },
    }),
  };
  /** @param {(chosen: Chosen) => Promise<Outcome>} action */
  const run = async (action) => {
    if (!form.current.reportValidity()) return;
    setOutcome({ isWaiting: true });
    const chosen = /** @type {Chosen} */ (/** @type {unknown} */ (Object.fromEntries(new FormData(form.current))));
    if (chosen.to < chosen.from) return setOutcome({ problem: "the last day is before the first" });
    setOutcome(await action(chosen).catch((error) => ({ problem: error.status === 0 ? `the reader at ${reader} does not answer` : error.message })));
  };

  const field = (/** @type {string} */ label, /** @type {object} */ props) => html`<label>${label}${" "}<input ...${props} /></label>`;
  // The rules and the labels of that time may not be today's, so the report works the limits out.
  const limit = sensor === undefined ? "" : "rules";
  return html`
    <${Card} title="Its records" class="records">
      <form class="controls" ref=${form} onSubmit=${(/** @type {Event} */ event) => event.preventDefault()}>
        ${field("from", { type: "date", name: "from", required: true, defaultValue: `${today(OWN_ZONE).slice(0, 8)}01` })}
        ${field("to", { type: "date", name: "to", required: true, defaultValue: today(OWN_ZONE) })}
        <label>in${" "}<select name="zone">${ZONES.map((zone) => html`<option value=${zone}>${zone}</option>`)}</select></label>
        ${field("lowest in range", { name: "min", size: 6, defaultValue: limit })}
        ${field("highest", { name: "max", size: 6, defaultValue: limit })}
        ${Object.entries(actions).map(([label, action]) => html`<button type="button" disabled=${isWaiting} onClick=${() => run(action)}>${label}</button>`)}
      </form>
      ${sensor !== undefined && html`<p class="note">A limit is a number, a label, or "rules": the strictest that this sensor's rules had at the time.</p>`}
      ${sensor === undefined && html`<p class="note">A depot's CSV has each sensor's hours. A sensor's has every reading.</p>`}
      ${isWaiting && html`<p class="note"><progress /> Reading the archive…</p>`}
      ${problem && html`<p class="problem" role="alert">${problem}</p>`}
      ${lacks && html`<p class="note" role="status"><${Badge} tone="warn">incomplete<//> ${lacks}</p>`}
      ${chart?.points.length === 0 && html`<p class="empty">The archive has no readings of those days.</p>`}
      ${
        Boolean(chart?.points.length) &&
        html`<${Chart} ...${chart} marks=${limits.flatMap((it) => [it.above, it.below])} unit=${unit} height=${260} label="The archived readings of ${sensor}" />
          <p class="note">Times are in ${chart?.zone}.</p>`
      }
    <//>
  `;
}
