// The first screen: which units are out of range, how far, since when, and who has it.

import { isDepot } from "../api.js";
import { depot } from "../depot.js";
import { clock, duration, labelled, moment, number, plural, withUnit } from "../format.js";
import { SORTS, link } from "../live.js";
import { amended, href } from "../route.js";
import { sourceOf } from "../sources.js";
import { store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { Readings, Uplink } from "./depot.js";
import { Held, Maintenance } from "./maintenance.js";
import { NoteForm, Notes, author, beginNote, noteDrafts } from "./notes.js";
import { Badge, Card, Trouble, useFetch } from "./parts.js";

const RULES_REFETCH_MS = 30_000;
const HISTORY_REFETCH_MS = 10_000;
const MOST_LACKING = 5;
/** One that the roots learned of this long after it ended was over before anyone could have known. */
const LATE_MS = 10_000;
/** A depot does not hear of the control room's notes. */
const TITLES = {
  open: isDepot ? "Out of range, with no note made here" : "Out of range, and nobody has it",
  answered: "Out of range, and in hand",
  over: isDepot ? "Over, with no note made here" : "Over, but not yet acknowledged",
  explained: "Out of range, but explained",
};

/** @param {{acknowledged: import("./notes.js").Note | null, needs_new_note?: boolean}} it */
const noteThatCounts = (it) => (it.needs_new_note ? null : it.acknowledged);

const needsNoNote = (it) => it.explained || it.imported;

/** A depot cannot tell which of them the control room has acknowledged, so it leaves them to that for as long as it is heard. */
export function toAcknowledge() {
  return store.counts === null || depot.uplink?.is_heard ? 0 : store.counts.open_unacknowledged + store.counts.ended_unacknowledged;
}

/** The history, narrowed. */
const listHref = (filter) => href({ view: "excursions", history: "yes", ...filter });

export function Excursions({ at }) {
  const tab = (history, label) => html`
    <a href=${href({ view: "excursions", history, rule: at.rule })} aria-current=${at.history == history ? "true" : null}>${label}</a>
  `;
  if (store.counts === null) return html`<p class="empty">Waiting for the list…</p>`;
  return html`
    <section class="card headline ${store.counts.open_unacknowledged ? "bad" : ""}">
      <${Headline} rule=${at.rule} />
      <nav class="tabs">${tab(null, "Now")}${tab("yes", "History")}</nav>
    </section>
    ${at.history ? html`<${Past} at=${at} />` : html`<${Now} rule=${at.rule} />`}
    ${isDepot ? !at.history && html`<${Readings} />` : html`<${Maintenance} /><${Rules} />`}
  `;
}

/** How much of the fleet the list speaks for. */
function Reporting() {
  const [depots, stale, silent] = ["depots", "stale", "silent_sensors"].map((count) => store.total(count));
  return html`
    <a href="#/network">
      <${Badge} tone=${stale ? "warn" : "good"}>
        ${number(depots - stale)} of ${plural(depots, "depot")} reporting
      <//>
      ${silent > 0 && html`<${Badge} tone="warn">${plural(silent, "silent sensor")}<//>`}
    </a>
    ${stale + silent > 0 && html`<span class="dim">The rest may be out of range unseen.</span>`}
  `;
}

function Headline({ rule: chosen }) {
  const { open, open_explained, open_unacknowledged, ended_unacknowledged, open_by_rule } = store.counts;
  const [waiting, unnoted] = [toAcknowledge(), open_unacknowledged + ended_unacknowledged];
  const inHand = open - open_explained - open_unacknowledged;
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
      ${inHand > 0 && html`<a href=${listHref(SORTS.answered)}><${Badge} tone="warn">${number(inHand)} in hand, still out of range<//></a>`}
      ${open_explained > 0 && html`<a href=${listHref(SORTS.explained)}><${Badge} tone="open">${number(open_explained)} explained<//></a>`}
      <${isDepot ? Uplink : Reporting} />
      ${unnoted > waiting && html`<p class="dim">${number(unnoted)} with no note made here. The control room's notes are not shown at a depot.</p>`}
      ${!link.hasExcursions() && html`<p class="problem">This list is not current.</p>`}
    </div>
    <div class="controls">${Object.entries({ ...(chosen && { [chosen]: 0 }), ...open_by_rule }).map(chip)}</div>
  `;
}

function Now({ rule }) {
  if (!store.excursions?.open || store.excursions.rule !== rule) return null;
  const sections = Object.entries(SORTS).map(([name, filter]) => ({ name, title: TITLES[name], list: store.excursions[name], filter: { ...filter, rule } }));
  const shown = sections.filter(({ list }) => list.excursions.length > 0);
  const onShow = new Set(shown.flatMap(({ name, list }) => [name, ...list.excursions.map(({ id }) => id)]));
  const strays = noteDrafts.entries().filter(([key]) => !onShow.has(key));
  const stray = ([key, { subject }]) => html`
    <${Card} key=${key} title="Your unsaved note for ${subject}" class="excursions named"><${NoteForm} of=${key} /><//>
  `;
  return [strays.map(stray), shown.map((section) => html`<${List} key=${section.name} ...${section} />`)];
}

function Past({ at: { rule, sensor, open, acknowledged, explained, after } }) {
  const given = Object.entries({ rule, sensor, open, acknowledged, explained, after }).filter(([, value]) => value);
  const turn = JSON.stringify([store.counts, store.notesSaved, Math.floor(store.time / HISTORY_REFETCH_MS)]);
  const fetched = useFetch("excursions", { limit: 100, maintenance: true, ...Object.fromEntries(given) }, turn);
  const { data } = fetched;
  const older = data?.next && html`<a class="button" href=${amended({ after: data.next })}>Older</a>`;
  const isAsked = (it) => `${[it.open, it.acknowledged, it.explained]}` === `${[open, acknowledged, explained ?? false]}`;
  const title = `${TITLES[Object.keys(SORTS).find((name) => isAsked(SORTS[name]))] ?? "Every excursion"}${sensor ? ` of ${sensor}` : ""}, newest first`;
  return html`
    <${Trouble} fetched=${fetched} />
    ${data?.lacking && html`<${Lacking} depots=${Object.entries(data.lacking)} />`}
    ${data && html`<${List} title=${title} name="history" list=${data} aside=${older} />`}
  `;
}

/** @param {{depots: [string, [number, number]][]}} props Each owes runs, or has read them without a part of its log, around those times. */
function Lacking({ depots }) {
  const named = depots.slice(0, MOST_LACKING).map(([name, [from, to]]) => `${name} around ${moment(from)} to ${moment(to)} UTC`);
  const more = depots.length > named.length ? [`and ${plural(depots.length - named.length, "other depot")}`] : [];
  return depots.length > 0 && html`<p class="problem lacking">For want of some log, this may lack excursions of ${[...named, ...more].join(", ")}.</p>`;
}

/** `name` keeps a note for the whole list. `chosen` is the id of one to pick out, and `filter` finds any that do not fit. */
export function List({ title, name, list: { excursions: all, next }, aside, chosen, filter }) {
  const [excursions, withdrawn] = [all.filter((it) => !it.withdrawn), all.filter((it) => it.withdrawn)];
  const isAnswering = noteDrafts.get(name) !== null;
  const waiting = excursions.filter((it) => !noteThatCounts(it) && !needsNoNote(it));
  const subject = `${waiting[0]?.sensor} and ${plural(waiting.length - 1, "other excursion")}`;
  const answer = () => beginNote(name, waiting.map(({ id }) => id), subject);
  const offersAll = store.mayAcknowledge && !isAnswering && waiting.length > 1;
  const answerAll = offersAll && html`<button onClick=${answer}>Acknowledge these ${waiting.length}</button>`;
  return html`
    <${Card} title=${title} class="excursions" aside=${aside || answerAll}>
      ${isAnswering && html`<${NoteForm} of=${name} />`}
      ${excursions.map((it) => html`<${Line} key=${it.id} it=${it} isChosen=${it.id === chosen} />`)}
      ${excursions.length === 0 && html`<p class="empty">None.</p>`}
      ${next && filter && html`<p class="note">These are the newest ${excursions.length}. <a href=${listHref({ ...filter, after: next })}>There are more.</a></p>`}
    <//>
    ${withdrawn.length > 0 && html`
      <${Card} title="Withdrawn, since later readings disproved them" class="excursions withdrawn">
        ${withdrawn.map((it) => html`<${Withdrawn} key=${it.id} it=${it} isChosen=${it.id === chosen} />`)}
      <//>
    `}
  `;
}

/** It has no length and no values. It stays for the sake of its notes, and of whoever was paged. */
function Withdrawn({ it: { id, sensor, depot: site, rule, start, joined_to, acknowledgements }, isChosen }) {
  const why = joined_to ? html`It is a part of <a href=${href({ view: "sensors", sensor, excursion: joined_to })}>another</a>.` : "It did not last long enough.";
  return html`
    <div class="disproved" aria-selected=${isChosen} data-excursion=${id}>
      <p><a href=${href({ view: "sensors", sensor })}>${sensor}</a> at ${site}, ${rule}, from ${moment(start)} UTC. <span class="dim">${why}</span></p>
      <${Notes} notes=${acknowledgements} />
    </div>
  `;
}

/** What it read, in large and in small. */
function reading({ rule, min, max, above, below, unit }) {
  if (max === null) return ["out of range", "its sensor has changed hands, so no values are shown"];
  // A 0 or a 1 with no unit is a state, such as an open door, and has no worse or better.
  if (min === max && !unit && (max === 0 || max === 1)) return [rule.replaceAll("_", " "), `its sensor read ${max}`];
  const limit = below ?? above;
  if (limit === null && min === max) return [withUnit(max, unit), "its only value"];
  // With no limit, or on both sides of it, either extreme may be the worse.
  if (limit === null || (min < limit && limit < max)) return [`${number(min)} to ${withUnit(max, unit)}`, "lowest to highest"];
  const [worst, side] = below === null ? [max, "above"] : [min, "below"];
  return [withUnit(worst, unit), `at worst, ${number(Math.abs(worst - limit))} ${side} its limit of ${number(limit)}`];
}

function Explanation({ it: { explained, explained_until, end } }) {
  if (explained_until === null) return null;
  const title = `Its rule's "unless" explains it until ${moment(explained_until)} UTC`;
  if (!explained) return html`<${Badge} tone="warn" title=${title}>past its grace<//>`;
  return html`<${Badge} tone="open" title=${title}>explained${end === null && ` until ${clock(explained_until)}`}<//>`;
}

/** Without its date, if that is the start's. */
const until = ({ start, end }) => (moment(end).startsWith(moment(start).slice(0, 10)) ? clock(end) : moment(end));

function Line({ it, isChosen }) {
  const isAnswering = noteDrafts.get(it.id) !== null;
  const answer = () => beginNote(it.id, [it.id], `${it.sensor} at ${it.depot}`, it.acknowledgements);
  const [large, small] = reading(it);
  const isBlind = it.end === null && (depot.silent.has(it.sensor) || sourceOf(it.depot)?.stale || it.sensor in (sourceOf(it.depot)?.silent ?? {}));
  const acknowledged = noteThatCounts(it);
  return html`
    <div class="excursion ${it.end === null ? "open" : ""} ${acknowledged || needsNoNote(it) ? "answered" : ""}" aria-selected=${isChosen} data-excursion=${it.id}>
      <a href=${href({ view: "sensors", sensor: it.sensor, excursion: it.id })}>
        <b>${it.sensor} <small>at</small> ${it.depot}</b>
        <span class="dim">${[it.rule, ...labelled(it.labels)].join(" · ")}</span>
        <b class="worst">${large}</b>
        <span class="dim">${small}</span>
        <b>
          ${it.end === null ? "for" : "lasted"} ${duration((it.end ?? store.time) - it.start)}${" "}
          ${isBlind && html`<${Badge} tone="warn" title="It may have got worse, or ended">no recent readings<//>`}
          ${it.severity !== "critical" && html`<${Badge} tone="open">${it.severity}<//>`}
          <${Explanation} it=${it} />
          <${Held} it=${it} />
          ${it.imported && html`<${Badge} tone="open" title="It is from before its sensor joined the fleet, and needs no note">imported<//>`}
          ${it.cut && html`<${Badge} tone="warn" title="A lost disk, or a change of rule or fleet, ended it">cut<//>`}
          ${it.end !== null && it.listed_at - it.end > LATE_MS && html`<${Badge} tone="open">learned of late<//>`}
        </b>
        <span class="dim">${it.end === null ? "since" : "from"} ${moment(it.start)}${it.end !== null && ` to ${until(it)}`} UTC${it.end === null && " · its values may be 30 s behind"}${it.min_max_exact === false && " · its values may have been less extreme"}</span>
      </a>
      <div class="owner">
        ${acknowledged ? html`<b>${author(acknowledged)}</b>` : !store.mayAcknowledge && !needsNoNote(it) && html`<span class="dim">${isDepot ? "no note here" : "nobody yet"}</span>`}
        ${store.mayAcknowledge && !isAnswering && html`<button onClick=${answer}>${acknowledged || needsNoNote(it) ? "Add a note" : "Acknowledge"}</button>`}
      </div>
      <${Notes} notes=${it.acknowledgements} />
      ${isAnswering && html`<${NoteForm} of=${it.id} />`}
    </div>
  `;
}

function Rules() {
  const rules = useFetch(store.seesAll ? "rules" : null, null, Math.floor(store.time / RULES_REFETCH_MS)).data?.rules;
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
