// What a depot has refused. That it is rejecting comes with the answers, and the details are fetched when asked for.

import { moment, number } from "../format.js";
import { html, useState } from "../vendor/htm-preact.js";
import { Badge, Card, Table, useFetch } from "./parts.js";

const words = (reason) => reason.replaceAll("_", " ");

export function Rejections({ source }) {
  const [asked, ask] = useState(source.rejecting ? {} : null);
  const button = html`<button onClick=${() => ask({})}>${asked ? "Ask again" : "Ask the depot"}</button>`;
  return html`
    <${Card} class="rejections" title="Rejected readings" aside=${button}>
      <p class="note">
        ${source.rejecting?.map((reason) => [html`<${Badge} tone="warn">${words(reason)}<//>`, " "]) ?? "None lately."}
      </p>
      ${asked && html`<${Details} depot=${source.depot} asked=${asked} />`}
    <//>
  `;
}

function Details({ depot, asked }) {
  const { data, error, isWaiting } = useFetch("rejections", { depot }, asked);
  if (isWaiting) return html`<p class="note"><progress /> Asking the depot…</p>`;
  if (error) return html`<p class="problem" role="alert">${error.message}</p>`;
  const reason = ({ reason, count, samples }) => html`
    <tr key=${reason}>
      <td>${words(reason)}</td>
      <td class="num">${number(count)}</td>
      <td>
        ${samples.slice(-1).map(({ at, what, why }) => html`<code>${what}</code><div class="dim">${why}; ${moment(at)} UTC</div>`)}
      </td>
    </tr>
  `;
  const names = (title, tallies) =>
    tallies.length > 0 && html`<p class="note">${title}: ${tallies.map(({ name }) => name).join(", ")}</p>`;
  return html`
    ${data.reasons.length === 0 && html`<p class="empty">It has rejected nothing since it started.</p>`}
    ${data.reasons.length > 0 && html`<${Table} headings=${["Reason", ">Count", "Latest"]}>${data.reasons.map(reason)}<//>`}
    ${names("Heard, but not in the fleet here", data.unknown_sensors)}
    ${names("Fields that name no sensor", data.unused_fields)}
  `;
}
