// The tree in detail: the map, the depots that need attention, each hub's traffic, and one depot.

import { duration, moment, number, rate } from "../format.js";
import { href } from "../route.js";
import { findSources, sourceOf } from "../sources.js";
import { store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { Latest } from "./drill.js";
import { HubState, Legend, NetworkMap, STATES, stateOf } from "./map.js";
import { Vitals } from "./overview.js";
import { Badge, Card, More, Table } from "./parts.js";
import { Pending } from "./pending.js";
import { Records } from "./records.js";
import { Rejections } from "./rejections.js";
import { SearchBox } from "./search-box.js";
import { sensorHref } from "./sensors.js";

const MOST_DEPOTS_LISTED = 100;
const MOST_NODES_NAMED = 5;

export function Network({ at }) {
  const source = sourceOf(at.depot);
  return html`
    <${Vitals} />
    <div class="split ${at.depot ? "chosen" : ""}">
      <div class="stack">
        <${Card} title="Depots by home hub" aside=${html`<${Legend} />`}><${NetworkMap} chosen=${at.depot} open=${at.hub ?? source?.home} /><//>
        ${store.status && html`<${Hubs} status=${store.status} />`}
      </div>
      <div class="stack">
        ${at.depot && source === null && html`<p class="card problem">There is no depot named ${at.depot} in the fleet.</p>`}
        ${source && html`<${Depot} source=${source} />`}
        ${source && store.seesAll && html`<${Rejections} key=${source.depot} source=${source} />`}
        ${source?.pending > 0 && store.seesAll && html`<${Pending} key=${source.depot} source=${source} />`}
        ${source && html`<${Latest} key=${source.depot} depot=${source.depot} />`}
        ${source && html`<${Records} key=${source.depot} depot=${source.depot} />`}
        <${Depots} search=${at.search?.trim() ?? ""} />
        ${store.seesAll && html`<${Releases} />`}
      </div>
    </div>
  `;
}

function DepotState({ source }) {
  const [name, tone] = STATES[stateOf(source)];
  return html`<${Badge} tone=${tone}>${name}<//>`;
}

const releaseOf = (name) => store.nodes.get(name)?.release ?? "not seen";

function Releases() {
  const groups = Map.groupBy(store.nodes.keys(), releaseOf);
  const count = (names, role) => names.filter((name) => store.nodes.get(name).role === role).length;
  const line = ([release, names]) => html`
    <tr key=${release}>
      <td>${release}</td>
      ${["root", "hub", "depot"].map((role) => html`<td class="num">${number(count(names, role))}</td>`)}
      <td class="dim">${names.length <= MOST_NODES_NAMED && names.join(", ")}</td>
    </tr>
  `;
  return html`
    <${Card} title="Releases">
      <${Table} headings=${["Release", ">Roots", ">Hubs", ">Depots", ""]}>${[...groups].map(line)}<//>
    <//>
  `;
}

function Depot({ source }) {
  const expires = store.nodes.get(source.depot)?.certificate_expires_at;
  const unarchived = source.archiving ? "nothing yet" : "no archive";
  const silent = ([sensor, since]) => html`
    <dt><a href=${sensorHref(sensor)}>${sensor}</a></dt>
    <dd>${since === null ? "has never been heard" : `silent for ${duration(store.time - since)}`}</dd>
  `;
  return html`
    <${Card} title=${source.depot} class="named" aside=${html`<${DepotState} source=${source} />`}>
      <dl>
        <dt>Hub</dt><dd>${source.hub}${source.hub !== source.home && `, away from ${source.home}`}</dd>
        <dt>Covered to</dt><dd>${source.covered_to === null ? "nothing yet" : `${moment(source.covered_to)} UTC`}</dd>
        <dt>Archived to</dt><dd>${source.archived_to === null ? unarchived : `${moment(source.archived_to)} UTC`}</dd>
        <dt>Readings</dt><dd>${number(source.readings)}</dd>
        ${store.seesAll && html`<dt>Release</dt><dd>${releaseOf(source.depot)}</dd>`}
        ${expires && html`<dt>Certificate until</dt><dd>${new Date(expires).toISOString().slice(0, 10)}</dd>`}
        ${source.reset_at !== null && html`<dt>Disk lost after</dt><dd>${moment(source.reset_at)} UTC</dd>`}
        ${source.lost.map(([from, to]) => html`<dt>Readings lost</dt><dd>${moment(from)} to ${moment(to)} UTC</dd>`)}
        ${source.owed && html`<dt>History to come</dt><dd>${source.owed.map((time) => moment(time)).join(" to ")} UTC</dd>`}
        ${source.unread && html`<dt>Excursions in doubt</dt><dd>${source.unread.map((time) => moment(time)).join(" to ")} UTC</dd>`}
        ${source.damaged_files > 0 && html`<dt>Damaged files</dt><dd>${number(source.damaged_files)}</dd>`}
        ${Object.entries(source.silent).map(silent)}
      </dl>
    <//>
  `;
}

function troubled(severity) {
  if (store.isLarge) return { sources: store.summary.worst, total: store.summary.troubled };
  const sources = [...store.sources.values()].filter(severity);
  return { sources, total: sources.length };
}

function Depots({ search }) {
  const severity = (source) => Object.keys(STATES).indexOf(stateOf(source));
  const listing = search ? findSources({ search, limit: MOST_DEPOTS_LISTED }) : troubled(severity);
  const found = listing?.sources.toSorted((a, b) => severity(b) - severity(a)) ?? [];
  const line = (source) => html`
    <tr key=${source.depot}>
      <td><a href=${href({ view: "network", depot: source.depot, search: search || null })}>${source.depot}</a></td>
      <td>${source.hub === source.home ? source.hub : `${source.home} → ${source.hub}`}</td>
      <td class="num">${duration(store.age(source))}</td>
      <td><${DepotState} source=${source} /></td>
    </tr>
  `;
  const lines = found.slice(0, MOST_DEPOTS_LISTED).map(line);
  return html`
    <${Card} title=${search ? "Depots found" : "Depots to watch"}>
      <${SearchBox} name="search" placeholder="Find a depot or hub" />
      ${listing?.total === 0 && html`<p class="empty">${search ? "None." : "Every depot is current and at home."}</p>`}
      ${found.length > 0 && html`<${Table} headings=${["Depot", "Hub", ">Behind", "State"]}>${lines}<//>`}
      <${More} count=${(listing?.total ?? 0) - MOST_DEPOTS_LISTED} noun="depot" />
    <//>
  `;
}

function Hubs({ status }) {
  const line = (hub) => html`
    <tr key=${hub.hub}>
      <td>${hub.hub} <${HubState} hub=${hub} /></td>
      <td>${releaseOf(hub.hub)}</td>
      <td class="num">${hub.depots}</td>
      <td class="num">${rate(hub.bytes_per_s)}</td>
      <td class="num">${rate(hub.budget_bytes_per_s)}</td>
      <td class="wide"><progress value=${hub.bytes_per_s} max=${hub.budget_bytes_per_s || 1} /></td>
    </tr>
  `;
  const { leader, members } = status.group;
  const roots = members.map(({ name }) => `${name} (${name === leader ? "leads, " : ""}${releaseOf(name)})`).join(", ");
  return html`
    <${Card} title="Hubs, over the last minute" aside=${html`<span class="dim">Roots: ${roots}</span>`}>
      <${Table} headings=${["Hub", "Release", ">Depots", ">Sends", ">Own budget", "Used (a shared pool pays for more)"]}>${status.hubs.map(line)}<//>
    <//>
  `;
}
