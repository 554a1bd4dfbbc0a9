// The alarms that the roots have raised. The page judges nothing itself, so it shows just what was paged.

import { duration, groupName, moment } from "../format.js";
import { link } from "../live.js";
import { href } from "../route.js";
import { groupKey, isUpToDate, store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { Badge, Card, More, Table } from "./parts.js";

const MOST_LISTED = 200;
const WARNINGS = ["possibly_breached", "too_late", "silent", "rejecting", "only_late", "pending", "hub_throttled", "hub_bypassed", "root_fault", "expiring", "archive_behind", "hub_disk", "copy_behind", "clock"];

const tone = ({ kind }) => (WARNINGS.includes(kind) ? "warn" : "bad");
const title = ({ kind }) => (kind === "possibly_breached" ? "possibly" : kind.replaceAll("_", " "));
const Kind = ({ alarm }) => html`<${Badge} tone=${tone(alarm)}>${title(alarm)}<//>`;

function subject({ depot, hub, root, query, group }) {
  if (depot !== undefined) return [`depot ${depot}`, href({ view: "network", depot })];
  if (query === undefined) return [hub !== undefined ? `hub ${hub}` : root === "the roots" ? root : `root ${root}`, href({ view: "network" })];
  if (Object.keys(group).length === 0) return [query, href({ view: "answers", query })];
  return [`${query} · ${groupName(group)}`, href({ view: "answers", query, group: groupKey(group) })];
}

function lacksData({ kind, query, group }) {
  if (kind === "too_late") return false;
  const answer = store.answers.get(query);
  const row = answer?.windows.get(answer.starts()[0])?.get(groupKey(group));
  return row !== undefined && !isUpToDate(row);
}

export function AlarmList() {
  if (store.alarms === null) return html`<p class="empty">Waiting for the root…</p>`;
  const { active } = store.alarms;
  if (active.length === 0 && link.hasAlarms()) return html`<p class="empty">No alarms.</p>`;
  const line = (alarm) => {
    const [name, address] = subject(alarm);
    return html`
      <a class="alarm ${tone(alarm)}" key=${alarm.kind + name + alarm.limit} href=${address}>
        <b>${name}</b>
        <span><${Kind} alarm=${alarm} /></span>
        <span class="dim">${alarm.reason}${lacksData(alarm) && "; cannot clear until its data is current"}</span>
        <span class="dim">${duration(store.time - alarm.raised_at)} ago</span>
      </a>
    `;
  };
  return html`
    ${!link.hasAlarms() && html`<p class="problem">This list is not current.</p>`}
    <div class="scroll">
      ${active.slice(0, MOST_LISTED).map(line)}
      <${More} count=${active.length - MOST_LISTED} noun="alarm" />
    </div>
  `;
}

export function Alarms() {
  const cleared = store.alarms?.cleared ?? [];
  const line = (alarm) => {
    const [name, address] = subject(alarm);
    return html`
      <tr key=${alarm.kind + name + alarm.limit + alarm.raised_at}>
        <td><a href=${address}>${name}</a></td>
        <td><${Kind} alarm=${alarm} /></td>
        <td class="dim wide">${alarm.reason}</td>
        <td data-heading="raised">${moment(alarm.raised_at)}</td>
        <td class="num" data-heading="lasted">${duration(alarm.cleared_at - alarm.raised_at)}</td>
      </tr>
    `;
  };
  return html`
    <div class="split reversed tall">
      <${Card} title="Active"><${AlarmList} /><//>
      <${Card} title="Lately cleared" class="cleared">
        <${Table} headings=${["Subject", "Was", "Raised because", "Raised (UTC)", ">Lasted"]}>${cleared.map(line)}<//>
        ${cleared.length === 0 && html`<p class="empty">None.</p>`}
      <//>
    </div>
  `;
}
