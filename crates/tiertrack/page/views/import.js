// A logger's file, uploaded at its depot. Nothing is logged until its preview has been confirmed, and any edit withdraws that preview.

import { request } from "../api.js";
import { moment, number, plural } from "../format.js";
import { href } from "../route.js";
import { store } from "../store.js";
import { html, useRef, useState } from "../vendor/htm-preact.js";
import { Card, Table } from "./parts.js";

/**
 * @typedef {{sensor: string, count: number, first: number, last: number, least: number, greatest: number}} Series
 * @typedef {{sensors: Series[], notes: string[]}} Preview
 * @typedef {{accepted: number, duplicate: number, pending: number, rejected: {reason: string}[]}} Receipt
 * @typedef {{bytes: ArrayBuffer, options: URLSearchParams}} Upload
 * @typedef {{busy?: string, problem?: string, upload?: Upload, preview?: Preview, receipt?: Receipt}} Step
 */

/** The depot gives a body two minutes to arrive. */
const TIMEOUT_MS = 150_000;
const LARGEST = 32 << 20;

/** @param {string} path @param {Upload} upload */
async function post(path, { bytes, options }) {
  const response = await request(`${path}?${options}`, { method: "POST", body: bytes, signal: AbortSignal.timeout(TIMEOUT_MS) });
  return /** @type {Response} */ (response).json();
}

/** It is read once, so that what is imported is what was previewed. @param {HTMLFormElement} form */
async function uploadOf(form) {
  const fields = new FormData(form);
  const file = /** @type {File} */ (fields.get("file"));
  if (file.size > LARGEST) throw new Error("the file is over 32 MiB; use `tiertrack import`");
  fields.delete("file");
  return { bytes: await file.arrayBuffer(), options: new URLSearchParams([...fields].map(([name, text]) => [name, String(text)])) };
}

/** @param {{sensors: string[]}} props */
export function Import({ sensors }) {
  const [step, setStep] = useState(/** @type {Step} */ ({}));
  /** Counts edits, so that the reply to an earlier form is dropped. */
  const edits = useRef(0);
  const role = /** @type {{role: string | object} | null} */ (store.caller)?.role;
  if (role !== "admin" && typeof role !== "object") return null;

  /** @param {string} busy @param {Step} kept @param {() => Promise<Step>} work */
  const attempt = async (busy, kept, work) => {
    const turn = edits.current;
    setStep({ ...kept, busy });
    const next = await work().catch((error) => ({ problem: String(error.message) }));
    if (edits.current === turn) setStep({ ...kept, ...next });
  };
  const edit = () => {
    edits.current = (edits.current ?? 0) + 1;
    setStep({});
  };
  /** @param {SubmitEvent} event */
  const show = (event) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.currentTarget);
    attempt("Reading the file…", {}, async () => {
      const upload = await uploadOf(form);
      return { upload, preview: await post("import/preview", upload) };
    });
  };
  const { busy, problem, upload, preview, receipt } = step;
  const confirm = () => upload && attempt("Importing…", { upload, preview }, async () => ({ receipt: await post("import", upload) }));
  const isDone = receipt?.rejected.length === 0;
  return html`
    <${Card} title="Import a logger's file" class="import">
      <form onSubmit=${show} onInput=${edit}>
        <fieldset disabled=${busy !== undefined}><${Fields} sensors=${sensors} /></fieldset>
        <button disabled=${busy !== undefined}>Preview</button>
      </form>
      ${preview && html`<${Previewed} preview=${preview} />`}
      ${preview && !isDone && html`
        <p class="controls">
          <button class="primary" disabled=${busy !== undefined} onClick=${confirm}>
            Import ${plural(preview.sensors.reduce((sum, it) => sum + it.count, 0), "reading")}
          </button>
          <span class="dim">They cannot be taken back. Importing twice counts once.</span>
        </p>
      `}
      ${busy && html`<p class="note"><progress /> ${busy}</p>`}
      ${problem && html`<p class="problem" role="alert">${problem}</p>`}
      ${receipt && html`<${Outcome} receipt=${receipt} />`}
    <//>
  `;
}

/** Each label has its option's name, since refusals name those. @param {{sensors: string[]}} props */
function Fields({ sensors }) {
  /** @param {string} title @param {string} option */
  const label = (title, option) => html`<span>${title} <code class="dim">--${option}</code></span>`;
  /** @param {string} name @param {Record<string, string>} choices */
  const select = (name, choices) => html`
    <select name=${name}>
      <option value="">As the file says</option>
      ${Object.entries(choices).map(([value, text]) => html`<option value=${value}>${text}</option>`)}
    </select>
  `;
  /** @param {string} id @param {string[]} values */
  const list = (id, values) => html`<datalist id=${id}>${values.map((it) => html`<option value=${it} />`)}</datalist>`;
  return html`
    <label>File<input type="file" name="file" required /></label>
    <label>${label("Sensor", "sensor")}<input name="sensor" list="import-sensors" autocomplete="off" /></label>
    <label>${label("Zone or offset", "zone")}<input name="zone" list="import-zones" placeholder="As the file says" /></label>
    <label>${label("Dates", "dates")}${select("dates", { dmy: "Day first (dmy)", mdy: "Month first (mdy)", ymd: "Year first (ymd)" })}</label>
    <label>${label("Unit", "unit")}${select("unit", { C: "°C", F: "°F", K: "K" })}</label>
    <details>
      <summary>Several sensors, and other options</summary>
      <label>${label("Columns, one to a line", "column")}<textarea name="column" placeholder="2=fridge" /></label>
      <label>${label("Rows, one choice to a line", "rows")}<textarea name="rows" placeholder="temperature,cellar=fridge" /></label>
      <label>${label("Column of times", "time")}<input name="time" /></label>
      <label>${label("The hour that comes twice", "repeated-hour")}${select("repeated_hour", { first: "First", second: "Second" })}</label>
      <label class="tick"><input type="checkbox" name="overrule" value="true" />${label("Go by these, whatever the file says or seems", "overrule")}</label>
      <label class="tick">
        <input type="checkbox" name="history" value="true" />${label("Page nobody for excursions from before the sensor was added", "history")}
      </label>
    </details>
    ${list("import-sensors", sensors)}${list("import-zones", ZONES)}
  `;
}

const ZONES = [Intl.DateTimeFormat().resolvedOptions().timeZone, ...Intl.supportedValuesOf("timeZone")];

/** @param {{preview: Preview}} props */
function Previewed({ preview: { sensors, notes } }) {
  /** @param {Series} it */
  const line = (it) => html`
    <tr key=${it.sensor}>
      <td><a href=${href({ view: "sensors", sensor: it.sensor, span: "month" })}>${it.sensor}</a></td>
      <td class="num">${number(it.count)}</td>
      <td>${moment(it.first)}</td>
      <td>${moment(it.last)}</td>
      <td class="num">${number(it.least)}</td>
      <td class="num">${number(it.greatest)}</td>
    </tr>
  `;
  return html`
    <${Table} headings=${["Sensor", ">Readings", "First (UTC)", "Last (UTC)", ">Least", ">Greatest"]}>${sensors.map(line)}<//>
    <p class="note">Temperatures are shown in °C. ${notes.join(" ")}</p>
  `;
}

/** @param {{receipt: Receipt}} props */
function Outcome({ receipt: { accepted, duplicate, pending, rejected } }) {
  const reasons = [...Map.groupBy(rejected, (it) => it.reason)].slice(0, 5);
  return html`
    <p class="outcome" role="status">
      ${number(accepted)} imported, ${number(duplicate)} already here, ${number(pending)} pending, ${number(rejected.length)} rejected.
    </p>
    ${reasons.map(([reason, all]) => html`<p class="problem">${plural(all.length, "reading")}: ${reason}</p>`)}
  `;
}
