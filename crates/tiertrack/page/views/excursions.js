// The first screen: which units are out of range, how far, since when, and who has it.

import { request } from "../api.js";
import { duration, moment, number, plural, withUnit } from "../format.js";
import { link, pollExcursions } from "../live.js";
import { amended, href } from "../route.js";
import { store } from "../store.js";
import { html, useEffect, useRef, useState } from "../vendor/htm-preact.js";
import { Badge, Card, useFetch } from "./parts.js";

const RULES_REFETCH_MS = 30_000;
const HISTORY_REFETCH_MS = 10_000;
/** One that the roots learned of this long after it ended was over before anyone could have known. */
const LATE_MS = 10_000;

export function Excursions({ at }) {
  const tab = (history, label) => html`
    <a href=${amended({ history, after: null })} aria-current=${at.history == history ? "true" : null}>${label}</a>
  `;
  if (store.counts === null) return html`<p class="empty">Waiting for the root…</p>`;
  return html`
    <section class="card headline ${store.counts.open_unacknowledged ? "bad" : ""}">
      <${Headline} rule=${at.rule} />
      <nav class="tabs">${tab(null, "Now")}${tab("yes", "History")}</nav>
    </section>
    ${at.history ? html`<${Past} at=${at} />` : html`<${Now} />`}
    <${Rules} />
  `;
}

function Headline({ rule: chosen }) {
  const { open, open_unacknowledged, ended_unacknowledged, open_by_rule } = store.counts;
  const sources = [...store.sources.values()];
  const stale = sources.filter((source) => source.stale).length;
  const silent = sources.reduce((sum, source) => sum + (source.stale ? 0 : Object.keys(source.silent).length), 0);
  const waiting = open_unacknowledged + ended_unacknowledged;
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
      ${stale + silent > 0 && html`<span class="dim">The rest may be out of range unseen.</span>`}
      ${!link.hasExcursions() && html`<p class="problem">This list is not current.</p>`}
    </div>
    <div class="controls">${Object.entries({ ...(chosen && { [chosen]: 0 }), ...open_by_rule }).map(chip)}</div>
  `;
}

function Now() {
  const { open, over, answered } = store.excursions ?? {};
  if (!open) return null;
  const section = (title, list) =>
    (list.excursions.length > 0 || store.drafts.has(title)) && html`<${List} key=${title} title=${title} list=${list} />`;
  const listed = new Set([open, over, answered].flatMap((list) => list.excursions.map(({ id }) => id)));
  const unlisted = [...store.drafts].filter(([id, draft]) => draft.subject && !listed.has(id));
  const stray = ([id, { subject }]) => html`
    <${Card} key=${id} title="Your note for ${subject}, which is not in these lists now" class="excursions">
      <${NoteForm} of=${id} />
    <//>
  `;
  return [
    unlisted.map(stray),
    section("Out of range, and nobody has it", open),
    section("Over, but not yet acknowledged", over),
    section("Out of range, and in hand", answered),
  ];
}

function Past({ at: { rule, after } }) {
  const wanted = { limit: 100, ...(rule && { rule }), ...(after && { after }) };
  const turn = JSON.stringify([store.counts, Math.floor(store.time / HISTORY_REFETCH_MS)]);
  const { data, error } = useFetch("excursions", wanted, turn);
  if (error) return html`<p class="problem" role="alert">${error.message}</p>`;
  const older = data?.next && html`<a class="button" href=${amended({ after: data.next })}>Older</a>`;
  return data && html`<${List} title="Every excursion, newest first" list=${data} aside=${older} />`;
}

/** `chosen` is the id of one to pick out. */
export function List({ title, list: { excursions, next }, aside, chosen }) {
  // Those that arrive while a note is being written must not be acknowledged unseen, so the ids are fixed first.
  const ids = store.drafts.get(title)?.ids;
  const waiting = excursions.filter((it) => !it.acknowledged).map(({ id }) => id);
  const all = html`<button onClick=${() => setDraft(title, { ids: waiting })}>Acknowledge these ${waiting.length}</button>`;
  return html`
    <${Card} title=${title} class="excursions" aside=${aside || (!ids && waiting.length > 1 && all)}>
      ${ids && html`<${NoteForm} of=${title} />`}
      ${excursions.map((it) => html`<${Line} key=${it.id} it=${it} isChosen=${it.id === chosen} />`)}
      ${excursions.length === 0 && html`<p class="empty">None.</p>`}
      ${next && !aside && html`<p class="note">These are the newest ${excursions.length}. There are more.</p>`}
    <//>
  `;
}

function Line({ it, isChosen }) {
  const isAnswering = store.drafts.has(it.id);
  const answer = () => setDraft(it.id, { ids: [it.id], subject: `${it.sensor} at ${it.depot}` });
  const limit = it.below ?? it.above;
  // With no limit, or on both sides of it, either extreme may be the worse.
  const isRange = limit === null ? it.min !== it.max : it.min < limit && limit < it.max;
  const worst = it.below === null || isRange ? it.max : it.min;
  const excess = limit !== null && !isRange && `${number(Math.abs(worst - limit))} ${it.below === null ? "above" : "below"}`;
  const isBlind = it.end === null && (store.sources.get(it.depot)?.stale || it.sensor in (store.sources.get(it.depot)?.silent ?? {}));
  const { acknowledged } = it;
  return html`
    <div class="excursion ${it.end === null ? "open" : ""} ${acknowledged ? "answered" : ""}" aria-selected=${isChosen}>
      <a href=${href({ view: "sensors", sensor: it.sensor, excursion: it.id })}>
        <b>${it.sensor} <small>at</small> ${it.depot}</b>
        <span class="dim">${[it.rule, ...Object.values(it.labels)].filter(Boolean).join(" · ")}</span>
        <b class="worst">${isRange && `${number(it.min)} to `}${withUnit(worst, it.unit)}</b>
        <span class="dim">${isRange ? "lowest to highest" : "at worst"}${excess && `, ${excess} its limit of ${number(limit)}`}</span>
        <b>
          ${it.end === null ? "for" : "lasted"} ${duration((it.end ?? store.time) - it.start)}${" "}
          ${isBlind && html`<${Badge} tone="warn" title="It may have got worse, or ended">no recent readings<//>`}
          ${it.cut && html`<${Badge} tone="warn" title="A lost disk, or a change of rule or fleet, ended it">cut<//>`}
          ${it.end !== null && it.listed_at - it.end > LATE_MS && html`<${Badge} tone="open">learned of late<//>`}
        </b>
        <span class="dim">${it.end === null ? "since" : "from"} ${moment(it.start)} UTC</span>
      </a>
      <div class="owner">
        ${acknowledged && html`<b>${acknowledged.by} <small>${duration(store.time - acknowledged.at)} ago</small></b>`}
        ${acknowledged && html`<span class="dim">${acknowledged.note}</span>`}
        ${!acknowledged && !isAnswering && html`<button onClick=${answer}>Acknowledge</button>`}
      </div>
      ${isAnswering && html`<${NoteForm} of=${it.id} />`}
    </div>
  `;
}

function setDraft(key, draft) {
  if (draft) store.drafts.set(key, { note: "", ...draft });
  else store.drafts.delete(key);
  dispatchEvent(new Event("redraw"));
}

function NoteForm({ of }) {
  const [draft, close] = [store.drafts.get(of), () => setDraft(of, null)];
  const [{ problem, isBusy }, setProgress] = useState({});
  const input = useRef();
  // A form that moves with its row must not take the keys from another note.
  useEffect(() => void (document.activeElement?.name === "note" || input.current?.focus()), []);
  if (!draft) return null;
  const { ids } = draft;
  const submit = async (event) => {
    event.preventDefault();
    setProgress({ isBusy: true });
    try {
      await request("excursions/acknowledge", { method: "POST", body: { ids, note: event.target.elements.note.value } });
      await pollExcursions();
      close();
    } catch ({ message }) {
      setProgress({ problem: message });
    }
  };
  return html`
    <form class="controls answer" onSubmit=${submit}>
      <input name="note" required maxlength="1000" placeholder="What was found, and what was done?" aria-label="Note"
        ref=${input} value=${draft.note} onInput=${({ target }) => (draft.note = target.value)} />
      <button class="primary" disabled=${isBusy}>Save${ids.length > 1 && ` for ${ids.length}`}</button>
      <button type="button" onClick=${close}>Cancel</button>
      ${problem && html`<p class="problem" role="alert">${problem}</p>`}
    </form>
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
