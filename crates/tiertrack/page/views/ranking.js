// A ranking: its places in the root's order, each marked as certain or only possible.

import { duration, groupName, interval, plural } from "../format.js";
import { amended, go } from "../route.js";
import { groupKey, isCurrent, store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { Badge, Card, RowState, Table, Value } from "./parts.js";
import { rangeBar } from "./rows.js";

const CERTAIN = "Too few others could beat it to push it off the list";
const POSSIBLE = "Others that are not listed are within the bound of it, and may truly be ahead";

const Certainty = ({ row }) =>
  row.certain
    ? html`<${Badge} tone="good" title=${CERTAIN}>certain<//>`
    : html`<${Badge} tone="open" title=${POSSIBLE}>possible<//>`;

export function Ranking({ answer, chosen }) {
  const rows = answer.rows();
  if (rows.length === 0) {
    return html`<${Card} class="ranking" title="No places"><p class="empty">No group has a covered reading.</p><//>`;
  }
  const bar = rangeBar(rows, []);
  const line = (row, at) => {
    const address = amended({ group: groupKey(row.group), sensor: null });
    return html`
      <tr key=${groupKey(row.group)} class="choice ${isCurrent(row) ? "" : "behind"}"
        aria-selected=${row === chosen} onClick=${() => go(address)}>
        <td class="num dim">${at + 1}</td>
        <td><a href=${address}>${groupName(row.group)}</a></td>
        <td class="num"><${Value} row=${row} /></td>
        <td class="dim">${interval(row)}</td>
        <td class="wide">${bar(row)}</td>
        <td><${Certainty} row=${row} /></td>
      </tr>
    `;
  };
  // The rows of a ranking share one coverage, so it is stated once.
  const coverage = html`<span class="dim">${duration(store.age(rows[0]))} behind <${RowState} answer=${answer} row=${rows[0]} /></span>`;
  const title = `${plural(rows.length, "place")}, ${rows.filter((row) => row.certain).length} certain`;
  const columns = Object.keys(rows[0].group).join(" · ") || "Group";
  return html`
    <${Card} class="rows ranking" title=${title} aside=${coverage}>
      <${Table} headings=${[">#", columns, ">Value", "Truth is", "", "On the list"]}>${rows.map(line)}<//>
    <//>
  `;
}
