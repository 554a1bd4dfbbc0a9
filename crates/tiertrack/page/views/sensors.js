// Finding a sensor, and looking at one.

import { isDepot } from "../api.js";
import { labelled, limits, plural } from "../format.js";
import { href } from "../route.js";
import { store } from "../store.js";
import { html, useEffect, useRef, useState } from "../vendor/htm-preact.js";
import { History, unitOf } from "./drill.js";
import { List } from "./excursions.js";
import { Card, More, Trouble, useFetch } from "./parts.js";
import { Records } from "./records.js";
import { SearchBox } from "./search-box.js";

const REFETCH_MS = 10_000;
/** A search goes through the whole fleet, so it waits for a pause in the typing. */
const PAUSE_MS = 200;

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
  const [asked, ask] = useState(search);
  useEffect(() => {
    const timer = setTimeout(() => ask(search), PAUSE_MS);
    return () => clearTimeout(timer);
  }, [search]);
  // The last results stay until the next come, so that the list does not blink at each key.
  const [fetched, last] = [useFetch("sensors", { search: asked }), useRef()];
  const data = (last.current = fetched.isWaiting ? last.current : fetched.data);
  const entry = ({ sensor, depot, labels }) => html`
    <a key=${sensor} href=${href({ view: "sensors", sensor, search: search || null })}
      title=${labelled(labels).join(" · ")} aria-current=${sensor === chosen ? "true" : null}>
      <b>${sensor}</b><span>${[depot, ...labelled(labels)].join(" · ")}</span>
    </a>
  `;
  return html`
    <${Card} class="finder sensors" title=${data ? plural(data.total, "sensor") : "Sensors"}>
      <${SearchBox} name="search" placeholder="Search names, depots or label=value" />
      <${Trouble} fetched=${fetched} />
      <nav class="scroll">
        ${data?.sensors.map(entry)}
        ${data && html`<${More} count=${data.total - data.sensors.length} noun="sensor" />`}
      </nav>
    <//>
  `;
}

function Sensor({ at: { sensor, excursion: chosen } }) {
  const found = useFetch("sensors", { sensor }).data?.sensors[0];
  const turn = JSON.stringify([store.counts, store.notesSaved, Math.floor(store.time / REFETCH_MS)]);
  const newest = useFetch("excursions", { sensor, limit: 50, maintenance: true }, turn);
  // An alert's link may be to one that is older than those.
  const named = useFetch(chosen ? "excursions" : null, { sensor, id: chosen, maintenance: true }, turn);
  if (newest.data === undefined || (chosen && named.data === undefined)) {
    return html`<${Trouble} fetched=${newest.error ? newest : named} />`;
  }
  const [rules, excursion] = [found?.rules ?? [], named.data?.excursions[0]];
  const isOlder = excursion && !newest.data.excursions.some(({ id }) => id === excursion.id);
  const list = { ...newest.data, excursions: [...(isOlder ? [excursion] : []), ...newest.data.excursions] };
  const levels = [...rules, excursion ?? {}].flatMap(({ above, below }) => [above, below]);
  const fact = ([name, text]) => text && html`<span>${name} <b>${text}</b></span>`;
  const limit = (it) => fact([it.rule, limits(it) && `${limits(it)} ${it.unit ?? ""}`]);
  return html`
    <${History} key=${chosen} sensor=${sensor} excursion=${excursion} limits=${[...new Set(levels)]}
      unit=${excursion?.unit ?? unitOf(rules)}>
      ${
        found &&
        html`<p class="facts">
        ${!isDepot && html`<span>depot <a href=${href({ view: "network", depot: found.depot })}>${found.depot}</a></span>`}
        ${Object.entries(found.labels).map(fact)}${rules.map(limit)}
      </p>`
      }
    <//>
    ${chosen && !excursion && html`<p class="card warning">The excursion that this link names is not listed.</p>`}
    <${Records} sensor=${sensor} limits=${rules} unit=${unitOf(rules)} />
    <${Trouble} fetched=${newest} />
    <${List} title="Its excursions" name="sensor ${sensor}" list=${list} chosen=${chosen} filter=${{ sensor }} />
  `;
}
