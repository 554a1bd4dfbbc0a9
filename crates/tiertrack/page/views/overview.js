// The screen to leave on the wall: is anything wrong, where, and what do the watched answers say?

import { Chart } from "../chart.js";
import { duration, groupName, interval, number, plural, rate } from "../format.js";
import { link } from "../live.js";
import { href } from "../route.js";
import { groupKey, store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { AlarmList } from "./alarms.js";
import { Legend, NetworkMap } from "./map.js";
import { Badge, Card, RowState, Value } from "./parts.js";
import { pins } from "./pins.js";
import { RowChart, sorted } from "./rows.js";

const ROWS_ON_A_CARD = 4;
/** Two, and room for rounding. */
const USUAL_LIMIT_PERCENT = 2.05;
/** A chart takes the height that its card's lines leave, so that the cards end level. */
const [CARD_PX, LINE_PX] = [208, 21];

export function Overview() {
  return html`
    <${Vitals} />
    <${Vault} />
    <div class="watched">
      ${pins.answers().map((answer) => html`<${Watched} key=${answer.name} answer=${answer} />`)}
      ${pins.missing().map((name) => html`<${Deleted} key=${name} name=${name} />`)}
    </div>
    <div class="split rest">
      <${Card} title="Network" aside=${html`<${Legend} />`}><${NetworkMap} /><//>
      <${Card} title="Alarms" class="fill" aside=${html`<a href="#/alarms">History</a>`}><${AlarmList} /><//>
    </div>
  `;
}

function Vault() {
  const { vault = "whole", vault_failure: why } = store.status ?? {};
  const state = vault === null ? "No vault" : `The vault is behind${why ? ` (${why})` : ""}`;
  return vault !== "whole" && html`<p class="card warning vault">${state}: if every root is lost, a restore takes coverage back.</p>`;
}

export function Vitals() {
  const counts = ["depots", "stale", "away", "silent_sensors", "readings"];
  const [depots, stale, moved, silent, readings] = counts.map((count) => store.total(count));
  const lag = store.lag.points(store.time);
  // A token is not given the count of a depot that it shares with others.
  const counted = html`
    <${Vital} title="Readings counted" figure=${number(readings)}>
      <p>each exactly once, in ${plural(store.queryNames().length, "standing query", "standing queries")}</p>
    <//>
  `;
  return html`
    <div class="vitals">
      <${Vital} title="Depots current" figure=${number(depots - stale)} unit="of ${number(depots)}">
        <p>
          <${Badge} tone=${stale ? "bad" : "good"}>${stale ? `${number(stale)} stale` : "none stale"}<//>
          ${moved > 0 && html`<${Badge} tone="open">${number(moved)} moved<//>`}
          ${silent > 0 && html`<${Badge} tone="warn">${plural(silent, "silent sensor")}<//>`}
        </p>
      <//>
      ${!Number.isNaN(readings) && counted}
      <${Vital} title="Oldest coverage" figure=${duration(store.oldest())} unit="behind">
        <p>stale by 10 s, or its stale_after</p>
        <${Chart} bare height=${62} points=${lag} marks=${[10]} label="The age of the oldest coverage" />
      <//>
      ${store.status && html`<${Traffic} status=${store.status} />`}
    </div>
  `;
}

/** A small fleet's limit is a fixed number of bytes for each hub, so its share of raw volume would mean nothing. */
function Traffic({ status }) {
  const limit = status.limit * 100;
  const shares = store.share.points(status.time);
  const [isSmall, ingress] = [limit > USUAL_LIMIT_PERCENT, rate(status.ingress_bytes_per_s)];
  const [figure, unit] = isSmall ? [ingress, ""] : [`${(status.share * 100).toFixed(2)}%`, "of raw"];
  const allowed = rate(status.limit * status.raw_bytes_per_s);
  return html`
    <${Vital} title="Traffic to the root" figure=${figure} unit=${unit}>
      <p>
        ${!link.hasStatus() && html`<${Badge} tone="warn">not current<//>`}
        ${status.share > status.limit && html`<${Badge} tone="bad">over<//>`}
        ${store.throttled.length > 0 && html`<${Badge} tone="warn">${store.throttled.length} throttled<//>`}
        ${isSmall ? `limit ${allowed}` : `${ingress} · limit ${number(limit, 1)}%`}
      </p>
      <${Chart} bare height=${62} points=${shares} marks=${[limit]} label="Traffic against its limit" />
    <//>
  `;
}

function Vital({ title, figure, unit, children }) {
  return html`
    <section class="card vital">
      <h2>${title}</h2>
      <div class="figure">${figure} <small>${unit}</small></div>
      ${children}
    </section>
  `;
}

function Deleted({ name }) {
  const unpin = html`<button onClick=${() => pins.toggle(name)}>Unpin</button>`;
  return html`<${Card} title=${name} class="named" aside=${unpin}><p class="empty">This query has been deleted.</p><//>`;
}

function Watched({ answer }) {
  const rows = sorted(answer.rows(), "value");
  const at = (row) => href({ view: "answers", query: answer.name, group: row && groupKey(row.group) });
  const line = (row) => html`
    <a class="line" key=${groupKey(row.group)} href=${at(row)}>
      <span>${groupName(row.group)}</span>
      <${Value} row=${row} />
      <span class="dim">${interval(row)}</span>
      <span><${RowState} answer=${answer} row=${row} /></span>
    </a>
  `;
  const lines = rows.slice(0, ROWS_ON_A_CARD).map(line);
  const aside =
    rows.length > 1 && html`<span class="dim">${answer.ranked ? "first" : "highest"} of ${rows.length}: ${groupName(rows[0].group)}</span>`;
  return html`
    <${Card} title=${html`<a href=${at()}>${answer.name}</a>`} aside=${aside} class="named">
      ${rows.length > 0 && html`<${RowChart} key=${answer.id} answer=${answer} row=${rows[0]} height=${CARD_PX - LINE_PX * lines.length} />`}
      ${lines}
    <//>
  `;
}
