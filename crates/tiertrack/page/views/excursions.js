// The first screen: which units are out of range, how far, since when, and who has it.

import { duration, labelled, moment, number, plural, withUnit } from "../format.js";
import { link } from "../live.js";
import { amended, href } from "../route.js";
import { store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { NoteForm, Notes, beginNote, noteDrafts } from "./notes.js";
import { Badge, Card, Trouble, useFetch } from "./parts.js";

const RULES_REFETCH_MS = 30_000;
const HISTORY_REFETCH_MS = 10_000;
/** One that the roots learned of this long after it ended was over before anyone could have known. */
const LATE_MS = 10_000;
/** Whatever is still out of range comes before whatever is over. */
const SECTIONS = [
  ["open", "Out of range, and nobody has it", { open: true, acknowledged: false }],
  ["answered", "Out of range, and in hand", { open: true, acknowledged: true }],
  ["over", "Over, but not yet acknowledged", { open: false, acknowledged: false }],
];

/** The history, narrowed. */
const listHref = (filter) => href({ view: "excursions", history: "yes", ...filter });

export function Excursions({ at }) {
  const tab = (history, label) => html`
    <a href=${href({ view: "excursions", history, rule: at.rule })} aria-current=${at.history == history ? "true" : null}>${label}</a>
  `;
  if (store.counts === null) return html`<p class="empty">Waiting for the root…</p>`;
  return html`
    <section class="card headline ${store.counts.open_unacknowledged ? "bad" : ""}">
      <${Headline} rule=${at.rule} />
      <nav class="tabs">${tab(null, "Now")}${tab("yes", "History")}</nav>
    </section>
    ${at.history ? html`<${Past} at=${at} />` : html`<${Now} rule=${at.rule} />`}
    <${Rules} />
  `;
}

function Headline({ rule: chosen }) {
  const { open, open_unacknowledged, ended_unacknowledged, open_by_rule } = store.counts;
  const sources = [...store.sources.values()];
  const stale = sources.filter((source) => source.stale).length;
  const silent = sources.reduce((sum, source) => sum + (source.stale ? 0 : Object.keys(source.silent).length), 0);
  const waiting = open_unacknowledged + ended_unacknowledged;
  const inHand = open - open_unacknowledged;
  const chip = ([rule, count]) => html`
    <a class="button" href=${amended({ rule: rule === chosen ? null : rule, after: null })}
      aria-current=${rule === chosen ? "true" : null}>${rule} <b>${number(count)}</b></a>
  `;
  return html`
    <div>
      <div class="figure">
        ${open ? plural(open, "open excursion") : "No open excursions"}${" "}
        <small>${waiting > 0 && `${number(waiting)} to acknowledge`}</small>
      </div>
      <a href="#/network">
        <${Badge} tone=${stale ? "warn" : "good"}>
          ${number(sources.length - stale)} of ${plural(sources.length, "depot")} reporting
        <//>
        ${silent > 0 && html`<${Badge} tone="warn">${plural(silent, "silent sensor")}<//>`}
      </a>
      ${inHand > 0 && html`<a href=${listHref(SECTIONS[1][2])}><${Badge} tone="warn">${number(inHand)} in hand, still out of range<//></a>`}
      ${stale + silent > 0 && html`<span class="dim">The rest may be out of range unseen.</span>`}
      ${!link.hasExcursions() && html`<p class="problem">This list is not current.</p>`}
    </div>
    <div class="controls">${Object.entries({ ...(chosen && { [chosen]: 0 }), ...open_by_rule }).map(chip)}</div>
  `;
}

function Now({ rule }) {
  if (!store.excursions?.open || store.excursions.rule !== rule) return null;
  const sections = SECTIONS.map(([name, title, filter]) => ({ name, title, list: store.excursions[name], filter: { ...filter, rule } }));
  const shown = sections.filter(({ list }) => list.excursions.length > 0);
  const onShow = new Set(shown.flatMap(({ name, list }) => [name, ...list.excursions.map(({ id }) => id)]));
  const strays = noteDrafts.entries().filter(([key]) => !onShow.has(key));
  const stray = ([key, { subject }]) => html`
    <${Card} key=${key} title="Your unsaved note for ${subject}" class="excursions named"><${NoteForm} of=${key} /><//>
  `;
  return [strays.map(stray), shown.map((section) => html`<${List} key=${section.name} ...${section} />`)];
}

function Past({ at: { rule, sensor, open, acknowledged, after } }) {
  const given = Object.entries({ rule, sensor, open, acknowledged, after }).filter(([, value]) => value);
  const turn = JSON.stringify([store.counts, store.notesSaved, Math.floor(store.time / HISTORY_REFETCH_MS)]);
  const fetched = useFetch("excursions", { limit: 100, ...Object.fromEntries(given) }, turn);
  const { data } = fetched;
  const older = data?.next && html`<a class="button" href=${amended({ after: data.next })}>Older</a>`;
  const section = SECTIONS.find(([, , it]) => `${it.open}` === open && `${it.acknowledged}` === acknowledged);
  const title = `${section?.[1] ?? "Every excursion"}${sensor ? ` of ${sensor}` : ""}, newest first`;
  return html`
    <${Trouble} fetched=${fetched} />
    ${data && html`<${List} title=${title} name="history" list=${data} aside=${older} />`}
  `;
}

/** `name` keeps a note for the whole list. `chosen` is the id of one to pick out, and `filter` finds any that do not fit. */
export function List({ title, name, list: { excursions, next }, aside, chosen, filter }) {
  const isAnswering = noteDrafts.get(name) !== null;
  const waiting = excursions.filter((it) => !it.acknowledged);
  const subject = `${waiting[0]?.sensor} and ${plural(waiting.length - 1, "other excursion")}`;
  const answer = () => beginNote(name, waiting.map(({ id }) => id), subject);
  const offersAll = store.mayAcknowledge && !isAnswering && waiting.length > 1;
  const all = offersAll && html`<button onClick=${answer}>Acknowledge these ${waiting.length}</button>`;
  return html`
    <${Card} title=${title} class="excursions" aside=${aside || all}>
      ${isAnswering && html`<${NoteForm} of=${name} />`}
      ${excursions.map((it) => html`<${Line} key=${it.id} it=${it} isChosen=${it.id === chosen} />`)}
      ${excursions.length === 0 && html`<p class="empty">None.</p>`}
      ${next && filter && html`<p class="note">These are the newest ${excursions.length}. <a href=${listHref({ ...filter, after: next })}>There are more.</a></p>`}
    <//>
  `;
}

/** What it read, in large and in small. */
function reading({ rule, min, max, above, below, unit }) {
  // A 0 or a 1 with no unit is a state, such as an open door, and has no worse or better.
  if (min === max && !unit && (max === 0 || max === 1)) return [rule.replaceAll("_", " "), `its sensor read ${max}`];
  const limit = below ?? above;
  if (limit === null && min === max) return [withUnit(max, unit), "its only value"];
  // With no limit, or on both sides of it, either extreme may be the worse.
  if (limit === null || (min < limit && limit < max)) return [`${number(min)} to ${withUnit(max, unit)}`, "lowest to highest"];
  const [worst, side] = below === null ? [max, "above"] : [min, "below"];
  return [withUnit(worst, unit), `at worst, ${number(Math.abs(worst - limit))} ${side} its limit of ${number(limit)}`];
}

function Line({ it, isChosen }) {
  const isAnswering = noteDrafts.get(it.id) !== null;
  const answer = () => beginNote(it.id, [it.id], `${it.sensor} at ${it.depot}`);
  const [large, small] = reading(it);
  const isBlind = it.end === null && (store.sources.get(it.depot)?.stale || it.sensor in (store.sources.get(it.depot)?.silent ?? {}));
  const { acknowledged } = it;
  return html`
    <div class="excursion ${it.end === null ? "open" : ""} ${acknowledged ? "answered" : ""}" aria-selected=${isChosen}>
      <a href=${href({ view: "sensors", sensor: it.sensor, excursion: it.id })}>
        <b>${it.sensor} <small>at</small> ${it.depot}</b>
        <span class="dim">${[it.rule, ...labelled(it.labels)].join(" · ")}</span>
        <b class="worst">${large}</b>
        <span class="dim">${small}</span>
        <b>
          ${it.end === null ? "for" : "lasted"} ${duration((it.end ?? store.time) - it.start)}${" "}
          ${isBlind && html`<${Badge} tone="warn" title="It may have got worse, or ended">no recent readings<//>`}
          ${it.cut && html`<${Badge} tone="warn" title="A lost disk, or a change of rule or fleet, ended it">cut<//>`}
          ${it.end !== null && it.listed_at - it.end > LATE_MS && html`<${Badge} tone="open">learned of late<//>`}
        </b>
        <span class="dim">${it.end === null ? "since" : "from"} ${moment(it.start)} UTC</span>
      </a>
      <div class="owner">
        ${acknowledged ? html`<b>${acknowledged.by}</b>` : !store.mayAcknowledge && html`<span class="dim">nobody yet</span>`}
        ${store.mayAcknowledge && !isAnswering && html`<button onClick=${answer}>${acknowledged ? "Add a note" : "Acknowledge"}</button>`}
      </div>
      <${Notes} notes=${it.acknowledgements} />
      ${isAnswering && html`<${NoteForm} of=${it.id} />`}
    </div>
  `;
}

function Rules() {
  const rules = useFetch("rules", null, Math.floor(store.time / RULES_REFETCH_MS)).data?.rules;
  if (rules === undefined) return null;
  const warned = rules.flatMap(({ name, warnings }) => warnings.map((warning) => `Rule ${name}: ${warning}.`));
  const line = (rule) => html`<dt>${rule.name}</dt><dd><code>${rule.when}</code> for ${rule.for}</dd>`;
  return html`
    <section class="card rules">
      ${rules.length === 0 && html`<p class="warning">There are no rules. Add one with <code>tiertrack rules put</code>.</p>`}
      ${warned.map((warning) => html`<p class="warning">${warning}</p>`)}
      ${rules.length > 0 && html`<details><summary>${plural(rules.length, "rule")}</summary><dl>${rules.map(line)}</dl></details>`}
    </section>
  `;
}
