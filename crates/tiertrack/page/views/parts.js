// Small pieces that several views share.

import { get } from "../api.js";
import { clock, estimate, moment, number, plural } from "../format.js";
import { isCurrent, store } from "../store.js";
import { html, useEffect, useState } from "../vendor/htm-preact.js";

/** A state is always a word and a shape as well as a colour. `tone` is good, open, warn or bad. */
export const Badge = ({ tone, title, children }) => html`<span class="badge ${tone}" title=${title}>${children}</span>`;

export function Card({ title, aside, class: extra = "", children }) {
  return html`
    <section class="card ${extra}">
      <header><h2>${title}</h2>${aside}</header>
      ${children}
    </section>
  `;
}

/** Headings that start with `>` are over numbers, and so to the right. */
export function Table({ headings, children }) {
  const heading = (text) => (text[0] === ">" ? html`<th class="num">${text.slice(1)}</th>` : html`<th>${text}</th>`);
  return html`
    <div class="scroll">
      <table>
        <thead><tr>${headings.map(heading)}</tr></thead>
        <tbody>${children}</tbody>
      </table>
    </div>
  `;
}

export const More = ({ count, noun }) => count > 0 && html`<p class="note">And ${plural(count, `more ${noun}`)}.</p>`;

/** A row's value, hatched unless it is current, and marked as partial until its window settles. */
export function Value({ row }) {
  const isOpen = (row.window !== null && !row.settled) || (row.partialSince && row.value !== null);
  return html`<span class="value ${isCurrent(row) ? "" : "doubtful"} ${isOpen ? "open" : ""}">${estimate(row)}</span>`;
}

/** Up to this share of a row's depots may be stale before it is shown as loudly as a region gone dark. */
const FEW = 0.05;

export const staleShare = (row) => row.stale_sources / (row.sources || 1);

/** How many of a row's depots are current, for a row that has some stale. */
export function Reach({ row, noun = "" }) {
  const title = `${plural(row.stale_sources, "depot is", "depots are")} behind, or with a silent sensor`;
  const text = `${number(row.sources - row.stale_sources)} of ${number(row.sources)} ${noun}`;
  return html`<${Badge} tone=${staleShare(row) > FEW ? "warn" : "warn faint"} title=${title}>${text}<//>`;
}

/** Whether the whole of a row's interval is past its query's alarm limit, or only some of it. */
function breach(answer, { value, low, high, partialSince }) {
  const { above = Infinity, below = -Infinity } = store.texts.get(answer.name)?.alarm ?? {};
  [low, high] = [low ?? -Infinity, high ?? Infinity];
  if (value === null || !(high > above || low < below)) return null;
  return low > above || (high < below && !partialSince) ? ["bad", "past limit"] : ["warn", "maybe past limit"];
}

function partial(since) {
  const isToday = moment(since).startsWith(moment(store.time).slice(0, 10));
  const time = (isToday ? clock(since) : moment(since).slice(5)).replace(/:00$/, "");
  return `${since > store.time ? "starts" : "only since"} ${time} UTC`;
}

/** A row that is past its limit shows no green, however current its data is. */
export function RowState({ answer, row }) {
  const past = breach(answer, row);
  const limit = past && html`<${Badge} tone=${past[0]}>${past[1]}<//>`;
  const badge = (tone, text, title) => html`<${Badge} tone=${tone} title=${title}>${text}<//>`;
  const lacks = row.lacks && badge("warn", `lacks ${row.lacks.join(", ")}`, "Retired before this window was complete, or has too many former labels");
  const covered = "Every source is covered past the window's end";
  const unread = row.no_readings && badge("warn", "no readings", "It is zero because none of its sensors read in this window");
  if (row.settled) return [limit, badge(past ? "open" : "good", "settled", covered), unread, lacks];
  if (row.covered_to === null && !row.stale_sources) return badge("open", "no sensors", "No sensor can contribute");
  return [
    limit,
    row.held && badge("warn", "held", "Newer data cannot yet be proved within bound, so this is an older value"),
    row.stale_sources > 0 && html`<${Reach} row=${row} noun="depots" />`,
    row.superseded && badge("warn", "superseded", "A late reading may have replaced the one that this value came from"),
    row.window !== null && !row.superseded && badge("open", "unsettled", "The window is still being counted"),
    row.window === null && isCurrent(row) && !past && badge("good", "current"),
    row.slidesFrom && !row.partialSince && badge("open", "sliding", `It covers readings from ${moment(row.slidesFrom)} UTC`),
    row.partialSince && badge("warn", partial(row.partialSince), "Its query is too new for it to cover its whole length"),
    lacks,
  ];
}

const RETRY_MS = 2000;
/** No answer, a proxy with no root behind it, and a root that is not sure. */
const PASSING = [0, 502, 503];

/**
 * Fetches whenever the request or `turn` changes, and again while the root is away. A null `path` fetches nothing.
 * It gives the last `data` for this request, with the root's time `at` which that was asked for, and any `error` since.
 */
export function useFetch(path, parameters, turn) {
  const key = JSON.stringify([path, parameters]);
  const [outcome, setOutcome] = useState({});
  useEffect(() => {
    if (path === null) return;
    const attempt = new AbortController();
    const ask = async () => {
      const at = store.time;
      try {
        setOutcome({ key, turn, at, data: await get(path, parameters, attempt.signal) });
      } catch (error) {
        if (attempt.signal.aborted) return;
        setOutcome((last) => ({ ...(last.key === key && last), key, turn, error }));
        if (PASSING.includes(error.status)) setTimeout(ask, RETRY_MS);
      }
    };
    ask();
    return () => attempt.abort();
  }, [key, turn]);
  return { ...(outcome.key === key && outcome), isWaiting: outcome.key !== key || outcome.turn !== turn };
}

/** Why something that was fetched is missing, or is as it was. */
export function Trouble({ fetched: { error, data, at } }) {
  const age = data !== undefined && `This is as it was at ${clock(at)} UTC: `;
  return error && html`<p class="problem" role="alert">${age}${error.message}</p>`;
}
