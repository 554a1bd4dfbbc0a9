// Adding, changing and deleting a query. The root is the only judge of a query, and its words are shown in place.

import { request } from "../api.js";
import { duration, number, rate } from "../format.js";
import { loadQueries } from "../live.js";
import { edited, precondition, queryDrafts, rebased, shown, toText } from "../query-draft.js";
import { go, href } from "../route.js";
import { store } from "../store.js";
import { html, useEffect, useState } from "../vendor/htm-preact.js";
import { Card } from "./parts.js";
import { pins } from "./pins.js";

const EXAMPLE = "SELECT region, count(*) FROM latest WHERE kind = 'temperature' AND value > 8 GROUP BY region";
const PAUSE_MS = 400;

/** The field that the root's message names. */
function blame(message) {
  const named = message.replace(/^query `.*?`: /, "").match(/`(within|every|zone|from|over|for|alarm)`/)?.[1];
  return named ?? (/cannot name a query/.test(message) ? "name" : "sql");
}

/** What the draft would cost, asked for once its author pauses. One that the root would refuse shows nothing. */
function Cost({ draft }) {
  const [cost, setCost] = useState(null);
  const typed = (key) => shown(draft, key).trim();
  const [body, name] = [toText(draft), typed("name") || "unnamed"];
  useEffect(() => {
    setCost(null);
    if (!typed("sql") || !typed("within")) return;
    const stop = new AbortController();
    const ask = () =>
      request(`queries/${encodeURIComponent(name)}/estimate`, { method: "POST", body, signal: stop.signal })
        .then((response) => response.json())
        .then(setCost, () => {});
    const timer = setTimeout(ask, PAUSE_MS);
    return () => {
      clearTimeout(timer);
      stop.abort();
    };
  }, [name, typed("within"), JSON.stringify(body)]);

  const percent = (share) => `${number(100 * share, 2)}%`;
  return html`
    <div class="cost" aria-live="polite">
      ${cost &&
      html`<p class="note">
        It will cost about ${rate(cost.bytes_per_s)}, or up to ${rate(cost.most_bytes_per_s)} if its sensors are
        volatile. Traffic will go from ${percent(cost.share)} of raw volume to about ${percent(cost.share_after)}. The
        limit is ${percent(cost.limit)}.
      </p>`}
      ${cost?.past_bytes > 0 &&
      html`<p class="note">Filling in its past will take about ${duration(1000 * cost.past_seconds)} of spare budget.</p>`}
      ${cost?.warnings.map((warning) => html`<p class="warning">Warning: ${warning}.</p>`)}
    </div>
  `;
}

/** `name` is empty for a new query. `text` is what the root has under it. */
export function Editor({ name: key, text = null }) {
  const current = () => queryDrafts.get(key) ?? { base: text, edits: {} };
  const draft = current();
  const [{ problem, isBusy }, setProgress] = useState({});
  const name = key || shown(draft, "name").trim();
  const refuse = (field, message) => setProgress({ problem: { field, message } });

  const send = async (method, body, done) => {
    setProgress({ isBusy: true });
    try {
      const reply = await request(`queries/${encodeURIComponent(name)}`, { method, body, headers: precondition(draft) });
      const others = [...store.texts.values()].filter((other) => other.name !== name);
      store.setTexts(body ? [...others, await reply.json()] : others, performance.now());
      done();
      queryDrafts.set(key, null);
    } catch ({ status, message }) {
      if (status === 400) return refuse(blame(message), message);
      if (status === 412 && !key) return refuse("name", "That name is taken.");
      if (status === 412 && (await loadQueries().then(() => true, () => false))) {
        queryDrafts.set(key, rebased(current(), store.texts.get(name) ?? null));
      } else if (!status || status >= 500) {
        const notice = `${name} may not have been ${body ? "saved" : "deleted"}: ${message}. Your draft is kept, and it is safe to try again.`;
        queryDrafts.set(key, { ...current(), notice, isUnanswered: true });
      } else return refuse("form", message);
      setProgress({});
    }
  };
  const save = (event) => {
    event.preventDefault();
    if (/^\.{0,2}$/.test(name)) refuse("name", `“${name}” cannot be a name, since it cannot be part of a URL.`);
    else send("PUT", toText(draft), () => go(href({ view: "answers", query: name })));
  };
  const remove = () => {
    const leave = () => {
      if (pins.has(name)) pins.toggle(name);
      go("#/answers");
    };
    if (confirm(`Delete ${name} and all its windows?`)) send("DELETE", undefined, leave);
  };
  const cancel = () => {
    go(href({ view: "answers", query: text?.name }));
    queryDrafts.set(key, null);
  };

  const problemOf = (field) => problem?.field === field && html`<p class="problem" role="alert">${problem.message}</p>`;
  const field = (name, label, hint, { tag = "input", ...rest } = {}) => html`
    <label data-field=${name}>
      ${label}
      <${tag} name=${name} value=${shown(draft, name)} spellcheck=${false} readonly=${isBusy} ...${rest}
        aria-invalid=${problem?.field === name}
        onInput=${({ target }) => queryDrafts.set(key, edited(current(), name, target.value))} />
      ${problemOf(name) || html`<small>${hint}</small>`}
    </label>
  `;
  const sql = { tag: "textarea", rows: 4, required: true, placeholder: EXAMPLE };
  const limit = { type: "number", step: "any" };
  return html`
    <${Card} title=${key ? `Edit ${key}` : "New query"} class="named">
      <form class="editor" onSubmit=${save}>
        ${field("name", "Name", "", { required: true, readonly: Boolean(key) || isBusy })}
        ${field("sql", "SQL", "Aggregates, from latest or readings. Give several an alias each. ORDER BY one with a LIMIT to rank.", sql)}
        <div class="fields">
          ${field("within", "Within", "The error allowed: 2, 0.5%, or 0 for exact.", { required: true })}
          ${field("every", "Every", "The window over readings, such as 1h, 1d, 1w or 1mo.")}
          ${field("zone", "Zone", "Of windows and local hours, such as Europe/London. By default, UTC.")}
          ${field("from", "From", "Cover the past too, from a time such as 2027-01-04.")}
          ${field("over", "Over", "With every: one sliding row this long, such as 24h.")}
          ${field("for", "For", "Over latest: how long the WHERE must hold, such as 30m.")}
          ${field("above", "Alarm above", "Optional.", limit)}
          ${field("below", "Alarm below", "Optional.", limit)}
        </div>
        ${problemOf("alarm")}${problemOf("form")}
        ${draft.notice && html`<p class="problem notice" role="alert">${draft.notice}</p>`}
        <${Cost} draft=${draft} />
        ${text && html`<p class="note">Changing anything but the alarm starts a new answer, with no past unless it has a From or slides.</p>`}
        <div class="controls">
          <button class="primary" disabled=${isBusy}>Save</button>
          <button type="button" onClick=${cancel}>Cancel</button>
          ${draft.base && html`<button type="button" class="danger" disabled=${isBusy} onClick=${remove}>Delete</button>`}
        </div>
      </form>
    <//>
  `;
}
