// The page's copy of the answers. It stays exact by applying each `change` event as the root describes it.

import { Trace, stepOf } from "./trace.js";

/** 72 MB of traces. Coldway has about 4,500 rows over `latest`. Past this, a row is traced once it is looked at. */
const MOST_TRACES = 6000;
/** A depot that is covered no closer to the present than this is late, though not yet stale. */
export const LATE_MS = 4000;

/**
 * How much longer than the usual 10 s a depot may go uncovered.
 * @param {{stale_after: number}} source
 */
export const leeway = (source) => source.stale_after - 10_000;

export const groupKey = (group) => JSON.stringify(group);
export const isUpToDate = (row) => row.settled || (!row.held && row.stale_sources === 0 && row.covered_to !== null);
/** A sliding row is partial until its query is as old as its `over`. */
export const isCurrent = (row) => isUpToDate(row) && !row.partialSince;

class Answer {
  /** By window, then by group. A query over `latest` has the one window `null`, and so does one that slides. */
  windows = new Map();
  traces = new Map();

  constructor({ query, id, since, ranked, over }) {
    Object.assign(this, { name: query, id, since, ranked, over });
  }

  apply({ rows, dropped_windows = [] }) {
    dropped_windows.forEach((start) => this.windows.delete(start));
    for (const row of rows) {
      if (this.over) {
        const partialSince = row.window < this.since ? this.since : null;
        // Until its first window starts, it covers no time at all.
        if (row.window + this.over <= this.since) Object.assign(row, { value: null, low: null, high: null });
        Object.assign(row, { window: null, slidesFrom: partialSince ?? row.window, partialSince });
      }
      if (!this.windows.has(row.window)) this.windows.set(row.window, new Map());
      this.windows.get(row.window).set(groupKey(row.group), row);
    }
  }

  /** The start of each window shown, newest first. */
  starts() {
    return [...this.windows.keys()].sort((a, b) => b - a);
  }

  rows(start = this.starts()[0]) {
    return [...(this.windows.get(start)?.values() ?? [])];
  }

  trace(key) {
    if (!this.traces.has(key)) this.traces.set(key, new Trace());
    return this.traces.get(key);
  }
}

class Store {
  /** The root's clock at the last event. */
  time = null;
  throttled = [];
  /** A large network's stream has no sources, and only the queries that are on show. */
  isLarge = false;
  summary = { homes: [], troubled: 0, worst: [] };
  sources = new Map();
  answers = new Map();
  /** Each query as its author wrote it, by name. */
  texts = new Map();
  status = null;
  nodes = new Map();
  alarms = null;
  /** @type {{maintenance: import("./views/maintenance.js").Window[], unmatched?: string[]}} */
  maintenance = { maintenance: [] };
  /** How many excursions need attention, and the newest of each sort while they are on show. */
  counts = null;
  excursions = null;
  /** Counts the notes that this page has saved, so that lists know to ask again. */
  notesSaved = 0;
  /** The name and role of the token that is signed in, and that token. */
  caller = null;
  share = new Trace();
  lag = new Trace();
  #textsAt = -Infinity;
  #worstAge = 0;

  apply(event, isSnapshot) {
    const earlier = this.answers;
    if (isSnapshot) [this.sources, this.answers] = [new Map(), new Map()];
    for (const source of event.sources) {
      const before = this.sources.get(source.depot);
      const advanced = before !== undefined && source.covered_to > before.covered_to;
      this.sources.set(source.depot, Object.assign(source, { advancedAt: advanced ? event.time : before?.advancedAt }));
    }
    event.retired?.forEach(({ depot }) => this.sources.delete(depot));
    event.deleted?.forEach((name) => this.answers.delete(name));
    for (const change of event.answers) {
      const known = earlier.get(change.query);
      const answer = known?.id === change.id ? known : new Answer(change);
      if (isSnapshot || change.replaced) answer.windows.clear();
      answer.apply(change);
      this.answers.set(change.query, answer);
    }
    const isNewStep = stepOf(event.time) !== stepOf(this.time);
    [this.time, this.throttled, this.summary] = [event.time, event.throttled, event.summary];
    if (isNewStep) this.#sample();
    // Coverage ages and catches up once a second, so each step keeps its worst, not a phase that happens to be kind.
    const oldest = this.oldest();
    this.#worstAge = Math.max(isNewStep ? 0 : this.#worstAge, oldest);
    if (oldest !== null) this.lag.add(this.time, { value: this.#worstAge / 1000 }, true);
  }

  #sample() {
    const answers = [...this.answers.values()];
    let room = MOST_TRACES - answers.reduce((sum, answer) => sum + answer.traces.size, 0);
    for (const answer of answers) {
      for (const [key, row] of answer.windows.get(null) ?? []) {
        if (answer.traces.has(key) || room-- > 0) answer.trace(key).add(this.time, row, isCurrent(row));
      }
    }
  }

  /** One of the summary's counts, over the whole fleet. */
  total(count) {
    return this.summary.homes.reduce((sum, home) => sum + home[count], 0);
  }

  queryNames() {
    return [...(this.isLarge ? this.texts : this.answers).keys()];
  }

  /** The greatest age among the depots that have reported. */
  oldest() {
    const ages = this.summary.homes.map((home) => this.age(home)).filter((age) => age !== null);
    return ages.length ? ages.reduce((a, b) => Math.max(a, b)) : null;
  }

  /** How far behind the root's clock a row or a source is covered. */
  age({ covered_to }) {
    return covered_to === null ? null : Math.max(0, this.time - covered_to);
  }

  setStatus(status) {
    this.status = status;
    this.share.add(status.time, { value: status.share * 100 }, true);
  }

  /** A list that was asked for before a save may come after it. */
  setTexts(queries, askedAt) {
    if (askedAt < this.#textsAt) return;
    [this.texts, this.#textsAt] = [new Map(queries.map((query) => [query.name, query])), askedAt];
  }

  get hasTexts() {
    return this.#textsAt > -Infinity;
  }

  /** Whether the token is known to see the whole network, and not only some sensors. */
  get seesAll() {
    return this.caller !== null && this.caller.only === undefined;
  }

  get mayEdit() {
    return this.caller?.role === "admin";
  }

  get mayAcknowledge() {
    return this.mayEdit || this.caller?.role === "acknowledge";
  }

  get mayAudit() {
    return this.mayEdit || this.caller?.role === "audit";
  }

  /** A change of alarm keeps a query's id, so the texts are also fetched again now and then. */
  lacksTexts() {
    const isUnknown = ({ name, id }) => this.texts.get(name)?.id !== id;
    const isOld = performance.now() - this.#textsAt > 10_000;
    return isOld || this.texts.size !== this.queryNames().length || [...this.answers.values()].some(isUnknown);
  }
}

export const store = new Store();
