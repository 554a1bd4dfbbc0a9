// Finding a sensor, and looking at one.

import { limits, plural } from "../format.js";
import { amended, href } from "../route.js";
import { store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { History, unitOf } from "./drill.js";
import { List } from "./excursions.js";
import { Card, More, useFetch } from "./parts.js";

const REFETCH_MS = 10_000;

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

function Sensor({ at: { sensor, excursion: chosen } }) {
  const found = useFetch("sensors", { sensor }).data?.sensors[0];
  const turn = JSON.stringify([store.counts, Math.floor(store.time / REFETCH_MS)]);
  const { data: list, error } = useFetch("excursions", { sensor, limit: 50 }, turn);
  if (list === undefined) return error && html`<p class="problem" role="alert">${error.message}</p>`;
  const [rules, [newest]] = [found?.rules ?? [], list.excursions];
  const excursion = list.excursions.find(({ id }) => id === chosen);
  const levels = [...rules, excursion ?? {}].flatMap(({ above, below }) => [above, below]);
  const fact = ([name, text]) => text && html`<span>${name} <b>${text}</b></span>`;
  const limit = (it) => fact([it.rule, limits(it) && `${limits(it)} ${it.unit ?? ""}`]);
  return html`
    <${History} key=${chosen} sensor=${sensor} excursion=${excursion} limits=${[...new Set(levels)]}
      unit=${excursion?.unit ?? unitOf(rules)} turn=${newest && [newest.id, newest.end, newest.min, newest.max].join()}>
      ${
        found &&
        html`<p class="facts">
        <span>depot <a href=${href({ view: "network", depot: found.depot })}>${found.depot}</a></span>
        ${Object.entries(found.labels).map(fact)}${rules.map(limit)}
      </p>`
      }
    <//>
    <${List} title="Its excursions" list=${list} chosen=${chosen} />
  `;
}
