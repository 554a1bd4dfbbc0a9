// Finding a query among hundreds, and reading one.

import { byName, groupName, interval, limits, moment, plural, rate } from "../format.js";
import { queryDrafts, withinText } from "../query-draft.js";
import { amended, href } from "../route.js";
import { matcher } from "../search.js";
import { groupKey, isCurrent, store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { History, Units } from "./drill.js";
import { Editor } from "./editor.js";
import { Badge, Card, Reach, RowState, Trouble, Value, staleShare, useFetch } from "./parts.js";
import { pins } from "./pins.js";
import { Ranking } from "./ranking.js";
import { RowChart, RowTable, sorted } from "./rows.js";
import { SearchBox } from "./search-box.js";

/** How often a window that has left the stream is asked for. */
const REFETCH_MS = 5000;

export function Answers({ at }) {
  const name = at.query ?? pins.answers()[0]?.name;
  const [answer, text] = [store.answers.get(name), store.texts.get(name)];
  let shown = html`<p class="empty">${name ? `There is no query named ${name}.` : "Choose a query, or add one."}</p>`;
  if (at.edit && !store.mayEdit) shown = html`<p class="empty">Only a token with the role admin can change queries.</p>`;
  else if (at.edit === "new") shown = html`<${Editor} key="" name="" />`;
  else if (at.edit && (text || queryDrafts.get(name))) shown = html`<${Editor} key=${name} name=${name} text=${text} />`;
  // What has just been saved reaches the stream a moment later. Until then, the rows are those of the old text.
  else if (text && !(answer?.id >= text.id)) shown = html`<p class="empty">Waiting for the first answer to ${name}…</p>`;
  else if (answer) shown = html`<${Answer} key=${answer.id} answer=${answer} text=${text?.id === answer.id ? text : undefined} at=${at} />`;
  return html`
    <div class="browse ${at.query || at.edit ? "chosen" : ""}">
      <${Finder} chosen=${name} search=${at.search ?? ""} />
      <div class="stack">${shown}</div>
    </div>
  `;
}

/** The row that lacks the greatest share of its depots speaks for its query. */
function doubt(rows) {
  const worst = rows.reduce((a, b) => (staleShare(b) > staleShare(a) ? b : a), rows[0]);
  if (worst?.stale_sources) return html`<${Reach} row=${worst} />`;
  const state = rows.some((row) => row.held) ? "held" : rows[0]?.partialSince && "partial";
  return state && html`<${Badge} tone="warn">${state}<//>`;
}

function Finder({ chosen, search }) {
  const isFound = matcher(search);
  const matches = (name) => isFound({ name, sql: store.texts.get(name)?.sql ?? "" });
  const found = store.queryNames().filter(matches).sort(byName);
  const alarmed = new Set(store.alarms?.active.map(({ query }) => query));
  const entry = (name) => html`
    <a key=${name} href=${href({ view: "answers", query: name, search: search || null })}
      title=${name} aria-current=${name === chosen ? "true" : null}>
      <span>${name}</span>
      ${alarmed.has(name) && html`<${Badge} tone="bad">alarm<//>`}
      ${doubt(store.answers.get(name)?.rows() ?? [])}
    </a>
  `;
  const draft = ([name]) => html`
    <a class="draft" href=${href({ view: "answers", ...(name ? { query: name, edit: "yes" } : { edit: "new" }) })}>
      <span>${name || "A new query"}</span><${Badge} tone="open">unsaved<//>
    </a>
  `;
  const add = store.mayEdit && html`<a class="button" href=${href({ view: "answers", edit: "new" })}>New query</a>`;
  return html`
    <${Card} class="finder" title="${found.length} of ${plural(store.queryNames().length, "query", "queries")}" aside=${add}>
      <${SearchBox} name="search" placeholder="Search names and SQL" />
      <nav class="scroll">${queryDrafts.entries().map(draft)}${found.map(entry)}</nav>
    <//>
  `;
}

function Answer({ answer, text, at }) {
  const starts = answer.starts();
  const hasWindows = starts[0] != null;
  const chosen = hasWindows && /^\d{1,14}$/.test(at.window) ? Number(at.window) : null;
  // The stream has only the newest three. One that was chosen stays on show when it leaves them.
  const isPast = chosen !== null && !starts.includes(chosen);
  // Days and months differ in length, so the root says which windows lie on either side.
  const [edge, reach] = [isPast ? chosen : starts.at(-1), Math.round(1.5 * (starts[0] - (starts[1] ?? starts[0])))];
  const wanted = { query: answer.name, from: edge - reach, to: isPast ? edge + reach : edge - 1, sources: false };
  const hasEarlier = hasWindows && reach > 0 && answer.since < edge;
  const past = useFetch(isPast || hasEarlier ? "answers" : null, wanted, isPast && Math.floor(store.time / REFETCH_MS));
  const around = past.data?.answers[0].rows ?? [];
  const all = sorted(isPast ? around.filter(({ window }) => window === chosen) : answer.rows(chosen ?? starts[0]), at.order);
  const isFound = matcher(at.filter ?? "");
  const rows = all.filter(({ group }) => isFound(group));
  const row = at.group ? all.find(({ group }) => groupKey(group) === at.group) : all[0];
  const gone = `The row that was chosen, ${at.group}, is not ${answer.ranked ? "on the list" : "in this answer"} now.`;
  const top = html`
    <${Heading} answer=${answer} text=${text} />
    ${row && html`<${Focus} answer=${answer} row=${row} at=${at} />`}
    ${!row && all.length > 0 && html`<p class="card warning">${gone}</p>`}
  `;
  if (answer.ranked) return html`${top}<${Ranking} answer=${answer} chosen=${row} />`;
  const tab = (parts, isChosen, label) => html`
    <a href=${amended(parts)} aria-current=${isChosen ? "true" : null}>${label}</a>
  `;
  const windowTab = (window) => tab({ window }, window === chosen, moment(window).slice(5));
  const beside = (isIt) => around.find(({ window }) => isIt(window) && !starts.includes(window))?.window;
  const [newer, older] = [beside((window) => window > edge), beside((window) => window < edge)];
  const windows = [
    tab({ window: null }, chosen === null, "newest"),
    [...starts, newer, isPast ? chosen : undefined].filter((window) => window !== undefined).map(windowTab),
    older !== undefined && tab({ window: older }, false, "older"),
  ];
  const controls = html`
    <div class="controls">
      ${hasWindows && html`<nav class="tabs windows">${windows}</nav>`}
      <nav class="tabs">
        ${tab({ order: null }, !at.order, "by name")}${tab({ order: "value" }, at.order, "by value")}
      </nav>
      <${SearchBox} name="filter" placeholder="Filter groups" />
    </div>
  `;
  const doubtful = all.filter((row) => !isCurrent(row)).length;
  return html`
    ${top}
    <${Card} class="rows" aside=${controls}
      title="${plural(all.length, "row")}${doubtful ? `, ${doubtful} ${all[0].partialSince ? "partial" : "not current"}` : ""}">
      ${rows.length > 0 && html`<${RowTable} answer=${answer} rows=${rows} chosen=${row} />`}
      ${hasEarlier && answer.since !== null && html`<p class="note">There are older windows, since it began on ${moment(answer.since)} UTC.</p>`}
      <${Trouble} fetched=${past} />
      ${isPast && past.data && all.length === 0 && html`<p class="empty">The root has no such window of this answer.</p>`}
      ${answer.since > store.time && html`<p class="empty">Its first window starts at ${moment(answer.since)} UTC.</p>`}
    <//>
  `;
}

function Heading({ answer: { name }, text }) {
  const actions = html`
    <div class="controls">
      <button onClick=${() => pins.toggle(name)}>${pins.has(name) ? "Unpin" : "Pin to overview"}</button>
      ${store.mayEdit && html`<a class="button" href=${href({ view: "answers", query: name, edit: "yes" })}>Edit</a>`}
    </div>
  `;
  const warnings = useFetch(store.seesAll ? `queries/${encodeURIComponent(name)}` : null, null, text?.revision).data?.warnings;
  const cost = store.status?.query_bytes_per_s[name];
  const facts = [
    ["within", text?.within === 0 ? "exact" : text && `±${withinText(text.within)}`],
    ["every", text?.every],
    ["zone", text?.zone],
    ["over", text?.over],
    ["for", text?.for],
    ["alarm", text?.alarm && limits(text.alarm)],
    ["costs", cost !== undefined && rate(cost)],
  ];
  return html`
    <${Card} title=${name} class="named" aside=${actions}>
      ${store.seesAll && html`<code class="sql">${text?.sql}</code>`}
      ${warnings?.map((warning) => html`<p class="warning" role="alert">Warning: ${warning}.</p>`)}
      <p class="facts">${facts.map(([key, value]) => value && html`<span>${key} <b>${value}</b></span>`)}</p>
    <//>
  `;
}

/** The chosen row: its chart, and the way down to its sensors. */
function Focus({ answer, row, at }) {
  const group = groupKey(row.group);
  const hasUnits = row.window === null && !row.slidesFrom;
  const isDrilling = hasUnits && at.units && at.group === group;
  const drill = amended({ query: answer.name, group, units: isDrilling ? null : "yes", sensor: null });
  const span = (recent, label) => html`
    <a href=${amended({ recent })} aria-current=${at.recent == recent ? "true" : null}>${label}</a>
  `;
  const aside =
    hasUnits &&
    html`<div class="controls">
      <nav class="tabs">${span("yes", "10 min")}${span(null, "24 h")}</nav>
      <a class="button" href=${drill}>${isDrilling ? "Hide units" : "Which units?"}</a>
    </div>`;
  return html`
    <${Card} title="${groupName(row.group)}${row.window === null ? "" : `, from ${moment(row.window)} UTC`}" class="named focus" aside=${aside}>
      <div class="figure"><${Value} row=${row} /> <small>${interval(row)}</small> <${RowState} answer=${answer} row=${row} /></div>
      <${RowChart} answer=${answer} row=${row} height=${210} isRecent=${row.window === null && at.recent} />
    <//>
    ${
      isDrilling &&
      html`
      <div class="split reversed">
        <${Units} key=${group} query=${answer.name} group=${group} chosen=${at.sensor} />
        ${at.sensor && html`<${History} key=${at.sensor} sensor=${at.sensor} />`}
      </div>
    `
    }
  `;
}
