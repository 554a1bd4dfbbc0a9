// Every depot as one mark under its home hub. Marks keep their places when depots move, so the eye learns the map.

import { byName, duration, plural } from "../format.js";
import { href } from "../route.js";
import { LATE_MS, leeway, store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { Badge } from "./parts.js";

/** Each state's class, which gives it a shape of its own, and its name and tone. */
export const STATES = {
  current: ["current", "good"],
  late: ["late", "open"],
  moved: ["moved", "open"],
  silent: ["silent sensors", "warn"],
  catching: ["catching up", "warn"],
  stale: ["stale", "bad"],
};

/** The worst that is true of a depot. */
export function stateOf(source) {
  if (source.stale) return store.time - source.advancedAt < LATE_MS ? "catching" : "stale";
  if (Object.keys(source.silent).length) return "silent";
  if (source.hub !== source.home) return "moved";
  return store.age(source) - leeway(source) > LATE_MS ? "late" : "current";
}

export function Legend() {
  const entry = ([state, [name]]) => html`<span><i class="mark ${state}"></i>${name}</span>`;
  return html`<div class="legend">${Object.entries(STATES).map(entry)}</div>`;
}

export function HubState({ hub }) {
  if (hub?.connected === false) return html`<${Badge} tone="bad">down<//>`;
  return store.throttled.includes(hub?.hub) && html`<${Badge} tone="warn">throttled<//>`;
}

export function NetworkMap({ chosen }) {
  const sources = [...store.sources.values()];
  const homes = Map.groupBy(sources, ({ home }) => home);
  const guests = Map.groupBy(
    sources.filter(({ hub, home }) => hub !== home),
    ({ hub }) => hub,
  );
  const statuses = new Map(store.status?.hubs.map((status) => [status.hub, status]));
  const names = [...new Set([...homes.keys(), ...guests.keys()])].sort(byName);
  const hub = (name) => html`
    <${Hub} key=${name} name=${name} own=${homes.get(name)} guests=${guests.get(name)}
      status=${statuses.get(name)} chosen=${chosen} />
  `;
  return html`<div class="map ${names.length <= 12 ? "roomy" : ""}">${names.map(hub)}</div>`;
}

function Hub({ name, own = [], guests, status, chosen }) {
  const ages = own.map((source) => store.age(source));
  const oldest = ages.includes(null) ? null : Math.max(0, ...ages);
  // Described only when pointed at, since 1,500 ages change with every redraw.
  const describe = ({ target }) => {
    const source = store.sources.get(target.dataset.depot);
    if (source) target.title = summary(source);
  };
  const mark = (source) => html`
    <a key=${source.depot} class="mark ${stateOf(source)} ${source.depot === chosen ? "chosen" : ""}" tabindex="-1"
      data-depot=${source.depot} aria-label=${source.depot} href=${href({ view: "network", depot: source.depot })}></a>
  `;
  return html`
    <div class="hub ${status?.connected === false ? "down" : ""}" data-hub=${name}>
      <header>
        <b>${name}</b>
        <${HubState} hub=${status} />
        ${guests && html`<span class="guests" title="Depots that it has taken in">+${guests.length}</span>`}
        <span class="dim" title="The oldest coverage among its depots">${duration(oldest)}</span>
      </header>
      <div class="marks" onMouseOver=${describe}>${own.map(mark)}</div>
    </div>
  `;
}

function summary(source) {
  const age = source.covered_to === null ? "never reported" : `${duration(store.age(source))} behind`;
  const silent = plural(Object.keys(source.silent).length, "silent sensor");
  return `${source.depot} via ${source.hub}: ${STATES[stateOf(source)][0]}, ${age}, ${silent}`;
}
