import { compact, html, svg } from "./elements.js";

const SERIES_COLOURS = 4;

export const seriesClass = (index) => `series-${index % SERIES_COLOURS}`;

/** Round values that span the numbers and zero. */
function ticks(numbers, count) {
  const low = Math.min(0, ...numbers);
  const high = Math.max(0, ...numbers);
  const rough = (high - low || 1) / count;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
  const first = Math.floor(low / step);
  const last = Math.max(first + 1, Math.ceil(high / step));
  return Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
}

const scale = (from, to, start, end) => (value) => start + ((value - from) / (to - from || 1)) * (end - start);

/** Lines over time. Each series is a list of [milliseconds, value]. */
export function trendChart(caption, series) {
  const [width, height, left, bottom] = [360, 130, 44, 20];
  const points = series.flat();
  const values = ticks(points.map(([, value]) => value), 3);
  const [first, last] = [points[0][0], points.at(-1)[0]];
  const x = scale(first, last, left, width - 4);
  const y = scale(values[0], values.at(-1), height - bottom, 8);
  return html(
    "figure",
    {},
    html("figcaption", {}, caption),
    svg(
      "svg",
      { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": caption },
      values.flatMap((value) => [
        svg("line", { class: "grid", x1: left, x2: width, y1: y(value), y2: y(value) }),
        svg("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, compact(value)),
      ]),
      svg("text", { x: left, y: height - 4 }, new Date(first).toLocaleTimeString()),
      svg("text", { x: width, y: height - 4, "text-anchor": "end" }, new Date(last).toLocaleTimeString()),
      series.map((line, index) =>
        svg("polyline", {
          class: `line ${seriesClass(index)}`,
          points: line.map(([time, value]) => `${x(time)},${y(value)}`).join(" "),
        }),
      ),
    ),
  );
}

const duration = (millis) => (millis < 1000 ? `${millis} ms` : `${millis / 1000} s`);

/** A bar for each bucket. Each count includes those before it, and the last one has no bound. */
export function histogramChart(title, boundsMillis, counts) {
  const [width, height, bottom] = [360, 130, 20];
  const total = counts.at(-1);
  const label = (index) =>
    index < boundsMillis.length ? `up to ${duration(boundsMillis[index])}` : `over ${duration(boundsMillis.at(-1))}`;
  const quantile = (share) => label(counts.findIndex((count) => count >= share * total));
  const caption = total > 0 ? `${title}: p50 ${quantile(0.5)}, p99 ${quantile(0.99)}` : `${title}: none`;
  const sizes = counts.map((count, index) => Math.max(0, count - (counts[index - 1] ?? 0)));
  const step = width / counts.length;
  const y = scale(0, Math.max(...sizes), height - bottom, 8);
  return html(
    "figure",
    {},
    html("figcaption", {}, caption),
    svg(
      "svg",
      { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": caption, class: seriesClass(0) },
      svg("line", { class: "grid", x1: 0, x2: width, y1: y(0), y2: y(0) }),
      sizes.map((size, index) =>
        svg(
          "rect",
          { class: "dot", x: index * step + 1, width: step - 2, y: y(size), height: y(0) - y(size) },
          svg("title", {}, `${label(index)}: ${size}`),
        ),
      ),
      boundsMillis.flatMap((bound, index) =>
        Number.isInteger(Math.log10(bound))
          ? [svg("text", { x: (index + 1) * step, y: height - 4, "text-anchor": "middle" }, duration(bound))]
          : [],
      ),
    ),
  );
}

/**
 * A band for each label, with a dot and an error bar for each series. A series maps labels to { value, low, high }.
 * A side that is null is unbounded, and runs to the edge.
 */
export function intervalChart(labels, series) {
  const [width, left, step] = [1100, 150, 9];
  const band = series.length * step + 14;
  const height = labels.length * band + 22;
  const shown = series.flatMap((estimates) => labels.map((label) => estimates.get(label)).filter(Boolean));
  const values = ticks(shown.flatMap(Object.values).filter(Number.isFinite), 8);
  const x = scale(values[0], values.at(-1), left, width - 24);
  const mark = (label, { value, low, high }, y, index) =>
    svg(
      "g",
      { class: seriesClass(index) },
      svg("title", {}, `${label}: ${value} (${low ?? "unbounded"} to ${high ?? "unbounded"})`),
      svg("line", { class: "line", x1: x(low ?? values[0]), x2: x(high ?? values.at(-1)), y1: y, y2: y }),
      svg("circle", { class: "dot", cx: x(value), cy: y, r: 3.5 }),
    );
  return svg(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Estimates with their 95% intervals" },
    values.flatMap((value) => [
      svg("line", { class: "grid", x1: x(value), x2: x(value), y1: 0, y2: height - 20 }),
      svg("text", { x: x(value), y: height - 4, "text-anchor": "middle" }, compact(value)),
    ]),
    labels.flatMap((label, row) => [
      svg("text", { x: left - 12, y: (row + 0.5) * band + 4, "text-anchor": "end" }, label.slice(0, 22)),
      ...series.flatMap((estimates, index) =>
        estimates.has(label) ? [mark(label, estimates.get(label), row * band + 11 + index * step, index)] : [],
      ),
    ]),
  );
}
