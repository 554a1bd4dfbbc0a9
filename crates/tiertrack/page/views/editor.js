// Adding, changing and deleting a query. The root is the only judge of a query, and its words are shown in place.

import { request } from "../api.js";
import { number, rate } from "../format.js";
import { loadQueries } from "../live.js";
import { go, href } from "../route.js";
import { store } from "../store.js";
import { html, useEffect, useState } from "../vendor/htm-preact.js";
import { Card } from "./parts.js";

const EXAMPLE = "SELECT region, count(*) FROM latest WHERE kind = 'temperature' AND value > 8 GROUP BY region";
const FIELDS = ["sql", "within", "every", "over", "for", "above", "below"];
const PAUSE_MS = 400;

/** The field that the root's message names. */
function blame(message) {
  const named = message.replace(/^query `.*?`: /, "").match(/`(within|every|over|for|alarm)`/)?.[1];
  return named ?? (/\bquery name\b/.test(message) ? "name" : "sql");
}

function toText({ sql, within, every, over, for: held, above, below }) {
  const limit = (typed) => (typed === "" ? undefined : Number(typed));
  return {
    sql,
    within: Number.isFinite(Number(within)) ? Number(within) : within,
    every: every || undefined,
    over: over || undefined,
    for: held || undefined,
    alarm: above || below ? { above: limit(above), below: limit(below) } : undefined,
  };
}

/** What the draft would cost, asked for once its author pauses. One that the root would refuse shows nothing. */
function Cost({ draft }) {
  const [cost, setCost] = useState(null);
  const typed = (key) => String(draft[key] ?? "").trim();
  const body = toText(Object.fromEntries(FIELDS.map((key) => [key, typed(key)])));
  const name = typed("name") || "unnamed";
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
      ${cost?.warnings.map((warning) => html`<p class="warning">Warning: ${warning}.</p>`)}
    </div>
  `;
}

export function Editor({ text }) {
  const [draft, setDraft] = useState({ name: "", sql: "", within: "", every: "", for: "", ...text, ...text?.alarm });
  const [{ problem, isBusy }, setProgress] = useState({});
  const back = href({ view: "answers", query: text?.name });

  const send = async (name, options, next) => {
    setProgress({ isBusy: true });
    try {
      await request(`queries/${encodeURIComponent(name)}`, options);
      await loadQueries();
      go(next);
    } catch ({ status, message }) {
      setProgress({ problem: { field: status === 400 ? blame(message) : "form", message } });
    }
  };
  const save = (event) => {
    event.preventDefault();
    const typed = Object.fromEntries([...new FormData(event.target)].map(([key, value]) => [key, value.trim()]));
    const { name } = typed;
    if (!text && store.answers.has(name)) setProgress({ problem: { field: "name", message: "That name is taken." } });
    else send(name, { method: "PUT", body: toText(typed) }, href({ view: "answers", query: name }));
  };
  const remove = () => {
    if (confirm(`Delete ${text.name} and all its windows?`)) send(text.name, { method: "DELETE" }, "#/answers");
  };

  const problemOf = (field) => problem?.field === field && html`<p class="problem" role="alert">${problem.message}</p>`;
  const field = (name, label, hint, { tag = "input", ...rest } = {}) => html`
    <label data-field=${name}>
      ${label}
      <${tag} name=${name} value=${draft[name] ?? ""} spellcheck=${false} ...${rest}
        aria-invalid=${problem?.field === name} onInput=${({ target }) => setDraft({ ...draft, [name]: target.value })} />
      ${problemOf(name) || html`<small>${hint}</small>`}
    </label>
  `;
  const sql = { tag: "textarea", rows: 4, required: true, placeholder: EXAMPLE };
  const limit = { type: "number", step: "any" };
  return html`
    <${Card} title=${text ? `Edit ${text.name}` : "New query"} class="named">
      <form class="editor" onSubmit=${save}>
        ${field("name", "Name", "", { required: true, readonly: Boolean(text) })}
        ${field("sql", "SQL", "One aggregate, from latest or readings. ORDER BY it with a LIMIT to rank.", sql)}
        <div class="fields">
          ${field("within", "Within", "The error allowed: 2, 0.5%, or 0 for exact.", { required: true })}
          ${field("every", "Every", "The window over readings, such as 1h.")}
          ${field("over", "Over", "With every: one sliding row this long, such as 24h.")}
          ${field("for", "For", "Over latest: how long the WHERE must hold, such as 30m.")}
          ${field("above", "Alarm above", "Optional.", limit)}
          ${field("below", "Alarm below", "Optional.", limit)}
        </div>
        ${problemOf("alarm")}${problemOf("form")}
        <${Cost} draft=${draft} />
        ${text && html`<p class="note">Changing anything but the alarm starts a new answer, with no past.</p>`}
        <div class="controls">
          <button class="primary" disabled=${isBusy}>Save</button>
          <a class="button" href=${back}>Cancel</a>
          ${text && html`<button type="button" class="danger" disabled=${isBusy} onClick=${remove}>Delete</button>`}
        </div>
      </form>
    <//>
  `;
}
