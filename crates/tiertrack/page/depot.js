// Keeps the store fed at a depot. There are no answers to stream there, so the page is live for as long as its polls are answered.

import { get } from "./api.js";
import { identify, link, pollExcursions, repeat } from "./live.js";
import { store } from "./store.js";

/**
 * @typedef {{depot: string, time: number, hub: string | null, is_heard: boolean, covered_to: number | null, unsent_notes: number}} Uplink
 * @typedef {{sensor: string, value: number, time: number}} Reading
 */

const POLL_MS = 1000;

/** @type {{uplink: Uplink | null, readings: Map<string, Reading>, silent: Set<string>}} */
export const depot = { uplink: null, readings: new Map(), silent: new Set() };

export function connectToDepot() {
  repeat(identify, POLL_MS / 5);
  repeat(poll, POLL_MS);
  repeat(pollExcursions, POLL_MS);
}

async function poll() {
  const askedAt = performance.now();
  /** @type {[Uplink, {units: Reading[], silent: string[]}]} */
  const [uplink, { units, silent }] = await Promise.all([get("uplink"), get("latest")]);
  Object.assign(depot, { uplink, readings: new Map(units.map((it) => [it.sensor, it])), silent: new Set(silent) });
  Object.assign(store, { time: uplink.time });
  Object.assign(link, { currentAt: askedAt, trouble: null, refusal: null });
}
