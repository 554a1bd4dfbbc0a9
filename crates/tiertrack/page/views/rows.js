// One query's rows, as a table and as a chart. Neither shows a value without its bound and its state.

import { Chart } from "../chart.js";
import { byName, duration, groupName, interval } from "../format.js";
import { amended, go } from "../route.js";
import { groupKey, isCurrent, store } from "../store.js";
import { trendPoints } from "../trend.js";
import { html } from "../vendor/htm-preact.js";
import { More, RowState, Table, Value, useFetch } from "./parts.js";

const MOST_ROWS_LISTED = 200;
const DAY_MS = 86_400_000;
/** A windowed query's chart goes back a day or this many windows, or less if that would fetch more rows than this. */
const [PAST_WINDOWS, MOST_PAST_ROWS] = [31, 10_000];
const REFETCH_MS = 30_000;
const MOST_ORDERS_KEPT = 16;

const orders = new Map();

export function sorted(rows, order) {
  // A ranking comes in its own order.
  if (rows[0]?.certain !== undefined) return rows;
  const byValue = (a, b) => (b.value ?? -Infinity) - (a.value ?? -Infinity);
  return order === "value" ? byGroup(rows).sort(byValue) : byGroup(rows);
}

/** Comparing names is slow, and a query's groups seldom change. So the order of each long list of them is kept. */
function byGroup(rows) {
  const names = rows.map((row) => (row.name ??= groupName(row.group)));
  let known = orders.get(names.length);
  if (!known?.names.every((name, at) => name === names[at])) {
    known = { names, places: [...names.keys()].sort((a, b) => byName(names[a], names[b])) };
    if (orders.size >= MOST_ORDERS_KEPT) orders.clear();
    if (names.length > MOST_ROWS_LISTED) orders.set(names.length, known);
  }
  return known.places.map((at) => rows[at]);
}

const alarmLevels = (answer) => Object.values(store.texts.get(answer.name)?.alarm ?? {});

/** The last day, or with `isRecent` only what this page has seen, in finer detail. */
export function RowChart({ answer, row, height, isRecent }) {
  const key = groupKey(row.group);
  const shown = { height, marks: alarmLevels(answer), label: `${answer.name} for ${groupName(row.group)}` };
  const isTumbling = row.window !== null;
  const wanted = { query: answer.name, group: key };
  const trend = useFetch(isTumbling || isRecent ? null : "trend", wanted, Math.floor(store.time / REFETCH_MS)).data;
  const draw = (points) => html`<${Chart} ...${shown} points=${points} />`;
  // A late reading amends a window, and not the root's record of what that showed at the time.
  if (isTumbling) return html`<${Windows} answer=${answer} group=${key} chosen=${row.window} draw=${draw} />`;
  const recent = answer.trace(key).points(store.time);
  const first = recent.find(({ value }) => value !== null)?.time ?? store.time;
  const earlier = trendPoints(trend ?? [], first);
  return draw(earlier.length ? [...earlier, ...recent.filter(({ time }) => time >= first)] : recent);
}

/** Past windows come from the root on request, and the newest from the stream. */
function Windows({ answer, group, chosen, draw }) {
  const [newest, previous = newest] = answer.starts();
  const length = newest - previous;
  const reach = Math.min(Math.max(DAY_MS, PAST_WINDOWS * length), Math.ceil(MOST_PAST_ROWS / answer.rows().length) * length);
  // It goes back with a window that is chosen from before that.
  const isFar = chosen < Math.min(newest - reach, answer.starts().at(-1));
  const period = isFar ? { from: chosen - Math.round(reach / 2), to: chosen + Math.round(reach / 2) } : { from: newest - reach };
  const wanted = { query: answer.name, ...period, sources: false };
  const past = useFetch("answers", wanted, Math.floor(store.time / REFETCH_MS)).data?.answers[0];
  const rows = [
    ...(past?.id === answer.id ? past.rows : []),
    ...(isFar ? [] : answer.starts()).flatMap((start) => answer.rows(start)),
  ];
  const byWindow = new Map(rows.filter((row) => groupKey(row.group) === group).map((row) => [row.window, row]));
  const all = [...byWindow.keys()].sort((a, b) => a - b);
  // Windows from before there were any readings would crowd out the rest.
  const starts = all.slice(Math.max(0, all.findIndex((start) => byWindow.get(start).value) - 1));
  // Each window is a level stretch. One that has not been fetched, or had no readings, is a gap.
  const every = newest - previous || Infinity;
  const points = starts.flatMap((start, at) => {
    const row = byWindow.get(start);
    const next = row.window_end ?? start + every;
    const end = Math.max(start + 1, Math.min(next, store.time) - 1);
    const level = row.no_readings ? { value: null } : { ...drawn(row), isCurrent: row.settled && !row.lacks };
    const gap = starts[at + 1] > next ? [{ time: end + 1, value: null }] : [];
    return [{ ...level, time: start }, { ...level, time: end }, ...gap];
  });
  return draw(points);
}

/** A superseded row lacks one end of its interval, and is drawn only to its value on that side. */
const drawn = (row) => ({ ...row, low: row.low ?? row.value, high: row.high ?? row.value });

/** Draws a row's interval, on a scale that holds all of `rows` and `marks`. */
export function rangeBar(rows, marks) {
  const levels = [...rows.map(drawn).flatMap(({ low, high }) => (low === null ? [] : [low, high])), ...marks];
  const [least, most] = [Math.min(...levels), Math.max(...levels)];
  const place = (level) => `${(100 * (level - least)) / (most - least || 1)}%`;
  return ({ low, value, high }) => html`
    <div class="range">
      ${marks.map((mark) => html`<u style=${{ left: place(mark) }}></u>`)}
      <i style=${{ left: place(low ?? value), width: place(least + (high ?? value) - (low ?? value)) }}></i>
      <b style=${{ left: place(value) }}></b>
    </div>
  `;
}

export function RowTable({ answer, rows, chosen }) {
  const bar = rangeBar(rows.slice(0, MOST_ROWS_LISTED), alarmLevels(answer));
  const aliases = Object.keys(rows[0].values ?? {});
  const line = (row) => {
    const address = amended({ group: groupKey(row.group), sensor: null });
    return html`
      <tr key=${groupKey(row.group)} class="choice ${isCurrent(row) ? "" : "behind"}"
        aria-selected=${row === chosen} onClick=${() => go(address)}>
        <td><a href=${address}>${groupName(row.group)}</a></td>
        <td class="num"><${Value} row=${row} /></td>
        <td class="dim">${interval(row)}</td>
        <td class="wide">${row.value !== null && bar(row)}</td>
        ${aliases.map((alias) => html`<td class="num"><${Value} row=${{ ...row, ...row.values[alias] }} /></td>`)}
        <td class="num dim">${row.settled ? "" : duration(store.age(row))}</td>
        <td><${RowState} answer=${answer} row=${row} /></td>
      </tr>
    `;
  };
  const columns = Object.keys(rows[0].group).join(" · ") || "Group";
  return html`
    <${Table} headings=${[columns, ">Value", "Truth is", "", ...aliases.map((alias) => `>${alias}`), ">Behind", "State"]}>
      ${rows.slice(0, MOST_ROWS_LISTED).map(line)}
    <//>
    <${More} count=${rows.length - MOST_ROWS_LISTED} noun="row" />
  `;
}
