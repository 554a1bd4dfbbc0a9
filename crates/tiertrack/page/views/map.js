// Every depot as one mark under its home hub. Marks keep their places when depots move, so the eye learns the map.

import { byName, duration, number, plural } from "../format.js";
import { href } from "../route.js";
import { findSources } from "../sources.js";
import { LATE_MS, leeway, store } from "../store.js";
import { html } from "../vendor/htm-preact.js";
import { Badge } from "./parts.js";

const MOST_MARKS = 5000;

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

/** In a large network only the `open` hub has marks, and each of the others has a bar. */
export function NetworkMap({ chosen, open }) {
  const own = Map.groupBy(store.sources.values(), ({ home }) => home);
  if (store.isLarge && open) own.set(open, findSources({ home: open, limit: MOST_MARKS })?.sources);
  const statuses = new Map(store.status?.hubs.map((status) => [status.hub, status]));
  const homes = store.summary.homes.toSorted((a, b) => byName(a.hub, b.hub));
  const hub = (home) => html`
    <${Hub} key=${home.hub} home=${home} own=${own.get(home.hub)} status=${statuses.get(home.hub)} chosen=${chosen} />
  `;
  return html`<div class="map ${homes.length <= 12 && !store.isLarge ? "roomy" : ""}">${homes.map(hub)}</div>`;
}

function Bar({ home: { hub, depots, stale, with_silent, away } }) {
  const parts = { stale, silent: with_silent, current: depots - stale - with_silent };
  const part = ([state, count]) => count > 0 && html`<i class=${state} style=${{ flexGrow: count }}></i>`;
  const troubles = [stale && `${number(stale)} stale`, away && `${number(away)} moved`].filter(Boolean);
  return html`
    <a class="bar" href=${href({ view: "network", hub })} title="${number(with_silent)} with silent sensors">
      <div>${Object.entries(parts).map(part)}</div>
      ${[plural(depots, "depot"), ...troubles].join(", ")}
    </a>
  `;
}

function Hub({ home, own, status, chosen }) {
  const { hub: name, guests } = home;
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
    <div class="hub ${status?.connected === false ? "down" : ""} ${store.isLarge && own ? "open" : ""}" data-hub=${name}>
      <header>
        <b>${name}</b>
        <${HubState} hub=${status} />
        ${guests > 0 && html`<span class="guests" title="Depots that it has taken in">+${guests}</span>`}
        <span class="dim" title="The oldest coverage among its depots">${duration(store.age(home))}</span>
      </header>
      ${store.isLarge && html`<${Bar} home=${home} />`}
      <div class="marks" onMouseOver=${describe}>${own?.map(mark)}</div>
    </div>
  `;
}

function summary(source) {
  const age = source.covered_to === null ? "never reported" : `${duration(store.age(source))} behind`;
  const silent = plural(Object.keys(source.silent).length, "silent sensor");
  return `${source.depot} via ${source.hub}: ${STATES[stateOf(source)][0]}, ${age}, ${silent}`;
}
