// Finding a sensor, and looking at one.

import { plural } from "../format.js";
import { amended, href } from "../route.js";
import { html } from "../vendor/htm-preact.js";
import { History } from "./drill.js";
import { Card, More, useFetch } from "./parts.js";

export const sensorHref = (sensor) => href({ view: "sensors", sensor });

export function Sensors({ at }) {
  return html`
    <div class="browse ${at.sensor ? "chosen" : ""}">
      <${Finder} chosen=${at.sensor} search=${at.search ?? ""} />
      <div class="stack">
        ${at.sensor ? html`<${Sensor} key=${at.sensor} at=${at} />` : html`<p class="empty">Choose a sensor.</p>`}
      </div>
    </div>
  `;
}

function Finder({ chosen, search }) {
  const { data, error } = useFetch("sensors", { search });
  const entry = ({ sensor, depot, labels }) => html`
    <a key=${sensor} href=${href({ view: "sensors", sensor, search: search || null })}
      aria-current=${sensor === chosen ? "true" : null}>
      <b>${sensor}</b><span>${[depot, ...Object.values(labels)].filter(Boolean).join(" · ")}</span>
    </a>
  `;
  const type = ({ target }) => location.replace(amended({ search: target.value || null }));
  return html`
    <${Card} class="finder sensors" title=${data ? plural(data.total, "sensor") : "Sensors"}>
      <input type="search" placeholder="Search names, depots and labels" value=${search} onInput=${type} />
      ${error && html`<p class="problem" role="alert">${error.message}</p>`}
      <nav class="scroll">
        ${data?.sensors.map(entry)}
        ${data && html`<${More} count=${data.total - data.sensors.length} noun="sensor" />`}
      </nav>
    <//>
  `;
}

function Sensor({ at: { sensor } }) {
  const found = useFetch("sensors", { sensor }).data?.sensors[0];
  const fact = ([name, text]) => text && html`<span>${name} <b>${text}</b></span>`;
  return html`
    <${History} sensor=${sensor}>
      ${
        found &&
        html`<p class="facts">
        <span>depot <a href=${href({ view: "network", depot: found.depot })}>${found.depot}</a></span>
        ${Object.entries(found.labels).map(fact)}
      </p>`
      }
    <//>
  `;
}
