// Keeps the store fed, and knows when it no longer is.
//
// Nothing on the page is current unless the stream proves it. The root sends five events a second, each with its own
// clock. The first was made no earlier than it was asked for, which ties that clock to this machine's. So a stream that
// is slow, has stopped or has fallen behind shows as an age, whatever this machine's clock says. So does a root's clock
// that loses time, and connecting again tells the two apart.

import { NO_ANSWER, events, get, token } from "./api.js";
import { setOwner } from "./drafts.js";
import { route } from "./route.js";
import { fetchSources } from "./sources.js";
import { store } from "./store.js";
import { pins } from "./views/pins.js";

/** A depot is stale at the root within 7 s. This and a redraw are the rest of the 10 s that are promised. */
const LOST_MS = 2500;
/** The first event is the whole snapshot, some megabytes, and the page is grey until it comes. */
const ABANDON_MS = 15_000;
/** A stream whose events come this late is given up, unless it gains this much in this time. */
const [LATE_MS, GAIN_MS, CATCH_UP_MS] = [2000, 500, 3000];
const RETRY_MS = 1000;
const POLL_MS = 1000;
const MAINTENANCE_POLL_MS = 3000;
const NODES_POLL_MS = 15000;
/** Of each sort. The counts say how many more there are. */
const MOST_EXCURSIONS = 100;
/** A network with more depots or rows than this is not followed whole. Coldway has 1,500 and about 7,000. */
const [MOST_DEPOTS, MOST_ROWS] = [2500, 50_000];
const WATCHDOG_MS = 100;
/** Whatever is still out of range comes before whatever is over, and what needs nobody comes last. */
export const SORTS = {
  open: { open: true, acknowledged: false, explained: false },
  answered: { open: true, acknowledged: true, explained: false },
  over: { open: false, acknowledged: false, explained: false },
  explained: { open: true, explained: true },
};

export const link = {
  /** On this machine's monotonic clock, when the store was last current. */
  currentAt: -Infinity,
  alarmsAt: -Infinity,
  excursionsAt: -Infinity,
  statusAt: -Infinity,
  sourcesAt: -Infinity,
  nodesAt: -Infinity,
  /** Why the last attempt ended. */
  trouble: null,
  /** Why the last token was turned down. */
  refusal: null,
  age: () => performance.now() - Math.min(link.currentAt, store.isLarge ? link.sourcesAt + POLL_MS / 2 : Infinity),
  isLive: () => link.age() < LOST_MS,
  /** The alarms come by requests of their own, which can fail while the stream lives. */
  hasAlarms: () => performance.now() - link.alarmsAt < POLL_MS + 2 * LOST_MS,
  hasExcursions: () => performance.now() - link.excursionsAt < POLL_MS + 2 * LOST_MS,
  hasStatus: () => performance.now() - link.statusAt < POLL_MS + 2 * LOST_MS,
};

const seesAll = () => store.seesAll && store.caller.token === token.get();
const pause = (ms) => new Promise((wake) => setTimeout(wake, ms));

export function connect() {
  repeat(identify, POLL_MS / 5);
  repeat(follow, RETRY_MS);
  repeat(pollSources, POLL_MS / 2);
  repeat(pollExcursions, POLL_MS);
  repeat(pollAlarms, POLL_MS);
  repeat(pollMaintenance, MAINTENANCE_POLL_MS);
  repeat(pollTraffic, POLL_MS);
  repeat(pollNodes, POLL_MS / 2);
}

export async function repeat(work, gap) {
  for (;;) {
    const used = token.get();
    if (used) await work().catch((error) => note(error, used));
    await pause(token.get() ? gap : 100);
  }
}

function note(error, used) {
  link.trouble = error.status ? error.message : NO_ANSWER;
  // Someone may have signed in with another since this was asked.
  if ((error.status === 401 || error.status === 403) && used === token.get()) {
    link.refusal = error.message;
    token.forget();
  }
}

export async function identify() {
  const used = token.get();
  if (store.caller?.token === used) return;
  store.caller = { ...(await get("whoami", null, AbortSignal.timeout(ABANDON_MS))), token: used };
  setOwner(store.caller.name, token.mark());
}

async function follow() {
  const [{ total }, rows] = await Promise.all([get("sources", { limit: 0 }, AbortSignal.timeout(ABANDON_MS)), loadQueries()]);
  store.isLarge = total > MOST_DEPOTS || rows > MOST_ROWS;
  for (let path; path !== streamPath(); ) {
    path = streamPath();
    await read(path).catch((error) => path !== streamPath() || Promise.reject(error));
  }
}

function streamPath() {
  if (!store.isLarge) return "answers/stream?summary=true";
  const shown = [...new Set([...pins.names(), route().query])].filter((name) => store.texts.has(name));
  const queries = shown.length ? shown.map((name) => ["query", name]) : [["answers", false]];
  return `answers/stream?summary=true&sources=false&most_silent=1&${new URLSearchParams(queries)}`;
}

/** Ends when the stream falls behind, or another is wanted. */
async function read(path) {
  const [attempt, started] = [new AbortController(), performance.now()];
  let [heardAt, offset, behind] = [started, null, null];
  const isOver = () => performance.now() - heardAt > ABANDON_MS || path !== streamPath() || !token.get();
  const watchdog = setInterval(() => isOver() && attempt.abort(), WATCHDOG_MS);
  try {
    for await (const event of events(path, attempt.signal)) {
      store.apply(event, offset === null);
      heardAt = performance.now();
      offset = Math.min(offset ?? started - event.time, heardAt - event.time);
      Object.assign(link, { currentAt: event.time + offset, trouble: null, refusal: null });
      const age = link.age();
      if (age < LATE_MS) behind = null;
      else if (behind === null || age < behind.age - GAIN_MS) behind = { age, since: heardAt };
      else if (heardAt - behind.since > CATCH_UP_MS) return;
    }
  } finally {
    clearInterval(watchdog);
    attempt.abort();
  }
}

async function pollSources() {
  const askedAt = performance.now();
  await fetchSources();
  link.sourcesAt = askedAt;
}

async function pollAlarms() {
  store.alarms = await get("alarms", null, AbortSignal.timeout(ABANDON_MS));
  link.alarmsAt = performance.now();
}

async function pollMaintenance() {
  store.maintenance = await get("maintenance", null, AbortSignal.timeout(ABANDON_MS));
}

async function pollNodes() {
  if (!seesAll() || route().view !== "network" || performance.now() - link.nodesAt < NODES_POLL_MS) return;
  const { nodes } = await get("nodes", null, AbortSignal.timeout(ABANDON_MS));
  store.nodes = new Map(nodes.map((node) => [node.name, node]));
  link.nodesAt = performance.now();
}

export async function pollExcursions() {
  const [{ view, rule }, signal, askedAt] = [route(), AbortSignal.timeout(ABANDON_MS), performance.now()];
  const list = (filter) => get("excursions", { ...filter, limit: MOST_EXCURSIONS, maintenance: true, ...(rule && { rule }) }, signal);
  const lists = view === "excursions" ? Object.values(SORTS).map(list) : [];
  const [counts, open, answered, over, explained] = await Promise.all([get("excursions/counts", null, signal), ...lists]);
  // A note may have been saved, and the lists fetched again, while this was on its way.
  if (askedAt < store.excursions?.askedAt) return;
  store.counts = counts;
  store.excursions = { open, answered, over, explained, rule, askedAt };
  link.excursionsAt = performance.now();
}

async function pollTraffic() {
  if (seesAll()) {
    store.setStatus(await get("status", null, AbortSignal.timeout(ABANDON_MS)));
    link.statusAt = performance.now();
  }
  if (store.lacksTexts()) await loadQueries();
}

/** Returns how many rows they have. */
export async function loadQueries() {
  const askedAt = performance.now();
  const { queries, rows } = await get("queries", null, AbortSignal.timeout(ABANDON_MS));
  store.setTexts(queries, askedAt);
  return rows;
}
