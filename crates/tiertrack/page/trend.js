// The root's record of a row, as points for a chart. Each step is a level stretch that holds all that the row showed in it.
// No line or band may join two steps across a time of which the root has no record.

/**
 * @typedef {{time: number, until: number, low: number, high: number, current: boolean}} Step
 * @typedef {{time: number, value: number | null, low?: number, high?: number, isCurrent?: boolean}} ChartPoint
 */

/**
 * @param {Step[]} steps
 * @param {number} end Where the page's own, finer record takes over.
 * @returns {ChartPoint[]}
 */
export function trendPoints(steps, end) {
  const clipped = steps.map((step) => ({ ...step, until: Math.min(step.until, end) }));
  const earlier = clipped.filter(({ time, until }) => time < until);
  return earlier.flatMap(({ time, until, low, high, current }, at) => {
    const level = { low, high, value: (low + high) / 2, isCurrent: current };
    const gap = (earlier[at + 1]?.time ?? end) > until ? [{ time: until, value: null }] : [];
    return [{ ...level, time }, { ...level, time: until - 1 }, ...gap];
  });
}
