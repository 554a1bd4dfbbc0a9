// The recent past of one number. The root keeps no history of an answer over `latest`, so the page keeps its own.

const STEP_MS = 2000;
/** Ten minutes. */
const STEPS = 300;
const WIDTH = 5;

export const stepOf = (time) => Math.floor(time / STEP_MS);

/** A ring of 12 kB. A step that was never written, because the stream was lost, reads as a gap. */
export class Trace {
  #ring = new Float64Array(STEPS * WIDTH);

  add(time, { value, low, high }, isCurrent) {
    const step = stepOf(time);
    if (value !== null) this.#ring.set([step, value, low ?? value, high ?? value, Number(isCurrent)], (step % STEPS) * WIDTH);
  }

  /** Points for a chart, from the first that is known until `time`, and at least a minute of them. */
  points(time) {
    const points = [];
    for (let last = stepOf(time), step = last - STEPS + 1; step <= last; step++) {
      const at = (step % STEPS) * WIDTH;
      const [written, value, low, high, isCurrent] = this.#ring.subarray(at, at + WIDTH);
      if (written === step) points.push({ time: step * STEP_MS, value, low, high, isCurrent: isCurrent === 1 });
      else if (points.length || (last - step) * STEP_MS <= 60_000) points.push({ time: step * STEP_MS, value: null });
    }
    return points;
  }
}
