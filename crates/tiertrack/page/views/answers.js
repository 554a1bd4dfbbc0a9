// Finding a query among hundreds, and reading one.

import { byName, groupName, interval, limits, moment, plural, rate } from "../format.js";
import { amended, href } from "../route.js";
import { groupKey, isCurrent, store } from "../store.js";
import { html, useState } from "../vendor/htm-preact.js";
import { History, Units } from "./drill.js";
import { Editor } from "./editor.js";
import { Badge, Card, Reach, RowState, Value, staleShare, useFetch } from "./parts.js";
import { pins } from "./pins.js";
import { Ranking } from "./ranking.js";
import { RowChart, RowTable, sorted } from "./rows.js";

export function Answers({ at }) {
  const name = at.query ?? pins.answers()[0]?.name;
  const [answer, text] = [store.answers.get(name), store.texts.get(name)];
  let shown = html`<p class="empty">${name ? `There is no query named ${name}.` : "Choose a query, or add one."}</p>`;
  if (at.edit === "new") shown = html`<${Editor} key="" />`;
  else if (at.edit && text) shown = html`<${Editor} key=${name} text=${text} />`;
  else if (answer) shown = html`<${Answer} key=${name} answer=${answer} text=${text} at=${at} />`;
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
  return rows.some((row) => row.held) && html`<${Badge} tone="warn">held<//>`;
}

function Finder({ chosen, search }) {
  const words = search.toLowerCase().split(/\s+/);
  const matches = ({ name }) => {
    const text = `${name} ${store.texts.get(name)?.sql}`.toLowerCase();
    return words.every((word) => text.includes(word));
  };
  const found = [...store.answers.values()].filter(matches).sort((a, b) => byName(a.name, b.name));
  const alarmed = new Set(store.alarms?.active.map(({ query }) => query));
  const entry = (answer) => html`
    <a key=${answer.name} href=${href({ view: "answers", query: answer.name, search: search || null })}
      title=${answer.name} aria-current=${answer.name === chosen ? "true" : null}>
      <span>${answer.name}</span>
      ${alarmed.has(answer.name) && html`<${Badge} tone="bad">alarm<//>`}
      ${doubt(answer.rows())}
    </a>
  `;
  const type = ({ target }) => location.replace(amended({ search: target.value || null }));
  const add = html`<a class="button" href=${href({ view: "answers", edit: "new" })}>New query</a>`;
  return html`
    <${Card} class="finder" title="${found.length} of ${plural(store.answers.size, "query", "queries")}" aside=${add}>
      <input type="search" placeholder="Search names and SQL" value=${search} onInput=${type} />
      <nav class="scroll">${found.map(entry)}</nav>
    <//>
  `;
}

function Answer({ answer, text, at }) {
  const [filter, setFilter] = useState("");
  const starts = answer.starts();
  const start = starts.find((start) => String(start) === at.window) ?? starts[0];
  const all = sorted(answer.rows(start), at.order);
  const rows = all.filter(({ group }) => groupName(group).includes(filter));
  const row = all.find(({ group }) => groupKey(group) === at.group) ?? all[0];
  const top = html`
    <${Heading} answer=${answer} text=${text} />
    ${row && html`<${Focus} answer=${answer} row=${row} at=${at} />`}
  `;
  if (answer.ranked) return html`${top}<${Ranking} answer=${answer} chosen=${row} />`;
  const tab = (parts, isChosen, label) => html`
    <a href=${amended(parts)} aria-current=${isChosen ? "true" : null}>${label}</a>
  `;
  const windowTab = (window) => tab({ window }, window === start, moment(window).slice(5));
  const controls = html`
    <div class="controls">
      ${start != null && html`<nav class="tabs">${starts.map(windowTab)}</nav>`}
      <nav class="tabs">
        ${tab({ order: null }, !at.order, "by name")}${tab({ order: "value" }, at.order, "by value")}
      </nav>
      <input type="search" placeholder="Filter groups" onInput=${({ target }) => setFilter(target.value)} />
    </div>
  `;
  const doubtful = all.filter((row) => !isCurrent(row)).length;
  return html`
    ${top}
    <${Card} class="rows" aside=${controls}
      title="${plural(all.length, "row")}${doubtful ? `, ${doubtful} not current` : ""}">
      ${rows.length > 0 && html`<${RowTable} answer=${answer} rows=${rows} chosen=${row} />`}
      ${answer.since > store.time && html`<p class="empty">Its first window starts at ${moment(answer.since)} UTC.</p>`}
    <//>
  `;
}

function Heading({ answer: { name }, text }) {
  const actions = html`
    <div class="controls">
      <button onClick=${() => pins.toggle(name)}>${pins.has(name) ? "Unpin" : "Pin to overview"}</button>
      <a class="button" href=${href({ view: "answers", query: name, edit: "yes" })}>Edit</a>
    </div>
  `;
  const warnings = useFetch(`queries/${encodeURIComponent(name)}`, null, text?.id).data?.warnings;
  const cost = store.status?.query_bytes_per_s[name];
  const facts = [
    ["within", text?.within === 0 ? "exact" : text && `±${text.within}`],
    ["every", text?.every],
    ["over", text?.over],
    ["for", text?.for],
    ["alarm", text?.alarm && limits(text.alarm)],
    ["costs", cost !== undefined && rate(cost)],
  ];
  return html`
    <${Card} title=${name} class="named" aside=${actions}>
      <code class="sql">${text?.sql}</code>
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
    <${Card} title=${groupName(row.group)} class="named focus" aside=${aside}>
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
