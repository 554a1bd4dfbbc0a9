// A number over time, in the band that holds its truth. What was not current is dashed, and its band is amber.

import { local, withUnit } from "./format.js";
import { store } from "./store.js";
import { html, useLayoutEffect, useRef } from "./vendor/htm-preact.js";

const NEAR = 4;

const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/**
 * `points` are `{time, value, low, high, isCurrent}`, in order. `marks` are levels to rule across the chart.
 * A sensor's chart has a `unit`, which may be null. Its marks are its limits, and are always in view.
 */
export function Chart({ points, marks = [], height, bare = false, label, unit, zone = "UTC" }) {
  const [box, plot, ruled] = [useRef(), useRef(), useRef()];
  ruled.current = marks.filter((mark) => mark != null);

  useLayoutEffect(() => {
    plot.current = new uPlot(options(box.current.clientWidth, height, bare, ruled, unit, zone), columns([]), box.current);
    const resizes = new ResizeObserver(([{ contentRect }]) =>
      plot.current.setSize({ width: contentRect.width, height }),
    );
    resizes.observe(box.current);
    return () => {
      resizes.disconnect();
      plot.current.destroy();
    };
  }, [height, bare, unit, zone]);
  useLayoutEffect(() => plot.current.setData(columns(points)));

  return html`<div class="chart" role="img" aria-label=${label} ref=${box}></div>`;
}

function columns(points) {
  const isDoubtful = (point) => point?.isCurrent === false;
  const touchesDoubt = (at) => isDoubtful(points[at - 1]) || isDoubtful(points[at]) || isDoubtful(points[at + 1]);
  const all = (key) => points.map((point) => point[key] ?? null);
  const current = (key) => all(key).map((level, at) => (points[at].isCurrent ? level : null));
  const doubtful = (key) => all(key).map((level, at) => (touchesDoubt(at) ? level : null));
  return [
    points.map(({ time }) => time / 1000),
    ...[all, current, doubtful].flatMap((some) => [some("high"), some("low")]),
    current("value"),
    doubtful("value"),
  ];
}

/** The marks of a time axis, which are `step` seconds apart. They have dates, unless all are of the last day. */
function stamps(times, step, zone) {
  const isRecent = step < 43_200 && (store.time ?? 0) - times[0] <= 86_400_000;
  return times.map((time) => local(time, zone).slice(...(isRecent ? [11, step >= 60 ? 16 : 19] : [5, step >= 86_400 ? 10 : 16])));
}

function options(width, height, bare, ruled, unit, zone) {
  const value = (_, shown) => withUnit(shown, unit);
  const line = (label, stroke, rest) => ({ label, stroke, value, points: { show: false }, ...rest });
  const grid = { stroke: colour("line"), width: 1 };
  const axis = { show: !bare, stroke: colour("dim"), font: "11px Inter", grid, ticks: { show: false } };
  const range = (_, least, most) => {
    // A sparkline runs from zero to its mark. On a full chart, a distant mark would flatten the band to nothing.
    const isNear = (mark) =>
      bare || unit !== undefined || Math.abs(mark - (least + most) / 2) <= NEAR * (most - least || 1);
    const levels = [least, most, bare ? 0 : null, ...ruled.current.filter(isNear)].filter((level) => level != null);
    const [low, high] = levels.length ? [Math.min(...levels), Math.max(...levels)] : [0, 1];
    const margin = (high - low) * 0.15 || 1;
    return [low >= 0 ? Math.max(0, low - margin) : low - margin, high + margin];
  };
  return {
    width,
    height,
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), zone === "UTC" ? "Etc/UTC" : zone),
    padding: bare ? [2, 0, 2, 0] : [8, 24, 0, 0],
    legend: { show: !bare },
    cursor: { show: !bare, y: false, drag: { x: false } },
    scales: { y: { range } },
    axes: [
      {
        ...axis,
        size: 28,
        space: 90,
        values: (_, times, _axis, _space, step) => stamps(times.map((seconds) => seconds * 1000), step, zone),
      },
      { ...axis, size: 62, values: (_, levels) => levels.map((level) => withUnit(level, unit)) },
    ],
    series: [
      { label: zone, value: (_, seconds) => (seconds == null ? "—" : local(seconds * 1000, zone)) },
      // These two are only for the legend, and the next four only for the bands.
      line("at most", colour("edge"), { paths: () => null }),
      line("at least", colour("edge"), { paths: () => null }),
      ...["edge", "edge", "doubt", "doubt"].map((name) => line("", colour(name), { width: 1, class: "unlisted" })),
      line("value", colour("accent"), { width: 1.75 }),
      line("not current", colour("warn"), { width: 1.75, dash: [4, 4] }),
    ],
    bands: [
      { series: [3, 4], fill: colour("band") },
      { series: [5, 6], fill: colour("doubt") },
    ],
    hooks: { draw: [(plot) => ruled.current.forEach((level) => rule(plot, level, unit))] },
  };
}

function rule(plot, level, unit) {
  const { ctx, bbox, scales } = plot;
  if (level < scales.y.min || level > scales.y.max) return;
  ctx.save();
  Object.assign(ctx, { strokeStyle: colour("bad"), lineWidth: devicePixelRatio });
  ctx.setLineDash([2 * devicePixelRatio, 3 * devicePixelRatio]);
  const y = Math.round(plot.valToPos(level, "y", true)) + 0.5;
  ctx.stroke(new Path2D(`M${bbox.left} ${y}h${bbox.width}`));
  Object.assign(ctx, { fillStyle: colour("bad"), font: `${11 * devicePixelRatio}px Inter`, textAlign: "left" });
  ctx.textBaseline = "bottom";
  if (unit !== undefined) ctx.fillText(`limit ${withUnit(level, unit)}`, bbox.left + 4, y - 2);
  ctx.restore();
}
