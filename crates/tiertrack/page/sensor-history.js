// One sensor's readings over a span, kept up to date. They come from its depot over a paid link, so after the first request
// only the stretches from the newest reading on are asked for. Every request uses one grid, so the replies fit together.

/**
 * @typedef {{time: number, min: number, max: number}} Point
 * @typedef {{depot: string, points: Point[], unreachable: string[], incomplete?: boolean}} Reply
 * @typedef {(wanted: {from: number, to: number, points: number}) => Promise<Reply>} Ask
 */

const POINTS = 240;
const [QUICKEST_MS, SLOWEST_MS] = [5000, 60_000];
/** Late readings may land anywhere in the span, so all of it is asked for again after this many requests. */
const WHOLE_EVERY = 30;
/** The newest step of a long span is asked for in this many parts, or a unit that has just recovered would still look warm. */
const [PARTS, LONG_STEP_MS] = [60, 60_000];

export class SensorHistory {
  /** @type {Reply | undefined} */
  data;
  /** Why the last request failed. @type {Error | undefined} */
  error;
  /** The root's time at the last request that the depot answered. @type {number | undefined} */
  asOf;
  #tailsLeft = 0;
  /** The newest step, in parts. @type {Point[]} */
  #parts = [];

  /**
   * @param {number} span In milliseconds.
   * @param {number | null} until Where it ends, or null to follow the present.
   */
  constructor(span, until) {
    this.span = span;
    this.until = until;
    this.step = span / POINTS;
    /** How long to wait between requests. */
    this.period = Math.min(Math.max(QUICKEST_MS, span / 360), SLOWEST_MS);
  }

  /** @returns {(Point & {step: number})[]} */
  get points() {
    const steps = (this.data?.points ?? []).map((it) => ({ ...it, step: this.step }));
    if (this.#parts.length === 0) return steps;
    return [...steps.slice(0, -1), ...this.#parts.map((it) => ({ ...it, step: this.step / PARTS }))];
  }

  /** A span that is past needs asking for only until it has come. */
  get isFinal() {
    return this.until !== null && this.asOf !== undefined;
  }

  /**
   * Whether the present may have readings that this lacks, beyond those of the usual wait.
   * @param {number} now
   */
  isBehind(now) {
    const isAnswered = this.error === undefined && this.data?.unreachable.length === 0;
    return !this.isFinal && (!isAnswered || now - (this.asOf ?? 0) > 2 * this.period + QUICKEST_MS);
  }

  /**
   * @param {number} now
   * @param {Ask} ask
   */
  async refresh(now, ask) {
    const end = (Math.floor((this.until ?? now) / this.step) + 1) * this.step;
    const start = end - this.span;
    const newest = Math.min(this.data?.points.at(-1)?.time ?? start, end - this.step);
    const from = this.#tailsLeft > 0 ? Math.max(start, newest) : start;
    try {
      const reply = await ask({ from, to: end - 1, points: (end - from) / this.step });
      this.error = undefined;
      if (reply.unreachable.length > 0 && this.data !== undefined) {
        // The archive has less than the depot gave before.
        this.data = { ...this.data, unreachable: reply.unreachable };
        return;
      }
      const kept = this.data?.points.filter(({ time }) => start <= time && time < from) ?? [];
      const incomplete = reply.incomplete || (from > start && this.data?.incomplete);
      const last = reply.points.at(-1);
      const hasParts = last && last.min < last.max && this.until === null && this.step > LONG_STEP_MS;
      const parts = hasParts ? await ask({ from: last.time, to: last.time + this.step - 1, points: PARTS }) : null;
      this.#parts = parts?.unreachable.length === 0 ? parts.points : [];
      this.data = { ...reply, points: [...kept, ...reply.points], incomplete };
      if (reply.unreachable.length > 0) return;
      this.asOf = now;
      this.#tailsLeft = this.#tailsLeft > 0 ? this.#tailsLeft - 1 : WHOLE_EVERY;
    } catch (error) {
      this.error = /** @type {Error} */ (error);
    }
  }
}
