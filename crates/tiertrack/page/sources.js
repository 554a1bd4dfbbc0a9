// The sources that are on show. A small fleet's all come in the stream. Of a large one, the page asks for those that its views use.

import { get } from "./api.js";
import { matcher } from "./search.js";
import { store } from "./store.js";

/**
 * @typedef {{depot: string, hub: string, home: string, covered_to: number | null, stale: boolean,
 *   silent: Record<string, number | null>}} Source
 * @typedef {{sources: Source[], total: number}} Listing
 * @typedef {{search?: string, home?: string, limit: number}} Filter
 */

/** What no view has used for this long is no longer asked for. */
const WANTED_MS = 1500;
/** So many long names still fit in a request. */
const NAMES_AT_ONCE = 50;

/** @type {Map<string, {usedAt: number, source?: Source | null}>} */
const named = new Map();
/** @type {Map<string, {usedAt: number, listing?: Listing}>} */
const listed = new Map();

/**
 * A depot's source. It is null if the fleet has no such depot, and undefined until the root has said.
 * @param {string | undefined} depot
 * @returns {Source | null | undefined}
 */
export function sourceOf(depot) {
  if (!store.isLarge || depot === undefined) return store.sources.get(depot) ?? null;
  named.set(depot, { ...named.get(depot), usedAt: performance.now() });
  return named.get(depot)?.source;
}

/**
 * The first sources that pass a filter. It is undefined until the root has said.
 * @param {Filter} filter
 * @returns {Listing | undefined}
 */
export function findSources(filter) {
  if (!store.isLarge) {
    const isFound = matcher(filter.search ?? "");
    /** @param {Source} source */
    const passes = ({ depot, hub, home }) => (filter.home ?? home) === home && isFound({ depot, hub, home });
    const found = [...store.sources.values()].filter(passes);
    return { sources: found, total: found.length };
  }
  const key = JSON.stringify(filter);
  listed.set(key, { ...listed.get(key), usedAt: performance.now() });
  return listed.get(key)?.listing;
}

/** Asks again for all that is in use. */
export async function fetchSources() {
  for (const wanted of [named, listed]) {
    for (const [key, { usedAt }] of wanted) if (performance.now() - usedAt > WANTED_MS) wanted.delete(key);
  }
  /** @param {string[]} depots */
  const fetchNamed = async (depots) => {
    /** @type {Listing} */
    const { sources } = await get("sources", depots.map((depot) => ["depot", depot]), null);
    for (const depot of depots) Object.assign(named.get(depot) ?? {}, { source: sources.find((it) => it.depot === depot) ?? null });
  };
  /** @param {string} key */
  const fetchListed = async (key) => {
    const listing = await get("sources", JSON.parse(key), null);
    Object.assign(listed.get(key) ?? {}, { listing });
  };
  const [names, requests] = [[...named.keys()], [...listed.keys()].map(fetchListed)];
  while (names.length > 0) requests.push(fetchNamed(names.splice(0, NAMES_AT_ONCE)));
  await Promise.all(requests);
}
