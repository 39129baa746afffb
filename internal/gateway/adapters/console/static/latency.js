// Turns the gateways' running counts into rates and percentiles, and charts them.

import { byId, duration, el, fill } from "./dom.js";

const chartSeconds = 60;
const recentSeconds = 10;

/** @typedef {{time: number, seconds: number, buckets: number[], refused: number}} Interval */

/** @type {Interval[]} oldest first */
let intervals = [];
/** @type {ClusterStatus | undefined} */
let previous;

/** @param {number[]} numbers */
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

/** @param {number[][]} histograms */
const merge = (histograms) => (histograms[0] ?? []).map((_, i) => sum(histograms.map((buckets) => buckets[i] ?? 0)));

/** @param {ClusterStatus} status */
export function record(status) {
  const before = previous;
  previous = status;
  if (!before || before.time === status.time) return;
  const gains = status.nodes.flatMap((node) => {
    const old = before.nodes.find(({ name }) => name === node.name);
    if (!node.searchBuckets || !old?.searchBuckets) return [];
    const buckets = node.searchBuckets.map((n, i) => Number(n) - Number(old.searchBuckets?.[i] ?? 0));
    const refused = Number(node.readsRefused ?? 0) - Number(old.readsRefused ?? 0);
    return Math.min(refused, ...buckets) < 0 ? [] : [{ buckets, refused }]; // it has restarted
  });
  const time = Date.parse(status.time) / 1000;
  const seconds = time - Date.parse(before.time) / 1000;
  intervals.push({ time, seconds, buckets: merge(gains.map((gain) => gain.buckets)), refused: sum(gains.map((gain) => gain.refused)) });
  intervals = intervals.filter((interval) => interval.time > time - chartSeconds);
}

/**
 * Interpolates within a bucket, as Prometheus does. It is undefined without searches.
 * @param {number} q
 * @param {number[]} buckets
 * @param {number[]} bounds
 */
export function quantile(q, buckets, bounds) {
  let rank = q * sum(buckets);
  for (const [i, n] of buckets.entries()) {
    if (n > 0 && rank <= n) {
      const low = bounds[i - 1] ?? 0;
      return low + ((bounds[i] ?? low) - low) * (rank / n);
    }
    rank -= n;
  }
}

/** Sums up the last few seconds. */
export function recent() {
  const last = intervals.filter(({ time }) => time > intervals[intervals.length - 1].time - recentSeconds);
  const buckets = merge(last.map((interval) => interval.buckets).filter((some) => some.length > 0));
  const seconds = sum(last.map((interval) => interval.seconds));
  const bounds = previous?.bucketSeconds ?? [];
  return {
    seconds, rate: seconds > 0 ? sum(buckets) / seconds : 0, refused: sum(last.map((interval) => interval.refused)),
    p50: quantile(0.5, buckets, bounds), p99: quantile(0.99, buckets, bounds),
  };
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, String(value));
  element.append(...children);
  return element;
}

export function drawChart() {
  const bounds = previous?.bucketSeconds ?? [];
  const series = Object.entries({ p99: 0.99, p50: 0.5 }).map(([name, q]) => ({ name, values: intervals.map(({ buckets }) => quantile(q, buckets, bounds)) }));
  const peak = Math.max(0, ...series[0].values.map((value) => value ?? 0));
  if (peak === 0) return fill("chart", el("p.empty", "No searches lately. “Repeat every second”, under Search, makes some."));

  const decade = 10 ** Math.floor(Math.log10(peak));
  const top = decade * ([2, 4, 6].find((step) => step * decade >= peak) ?? 10);
  const [left, right, ceiling, floor] = [56, Math.max(200, byId("chart").clientWidth) - 4, 8, 108];
  const x = (/** @type {number} */ age) => right - (age / chartSeconds) * (right - left);
  const y = (/** @type {number} */ value) => floor - (value / top) * (floor - ceiling);
  const now = intervals[intervals.length - 1].time;
  // A lone point is a line of no length, which its round caps make a dot.
  const line = (/** @type {(number | undefined)[]} */ values) => values.map((value, i) =>
    value === undefined ? "" : `${values[i - 1] === undefined ? "M" : "L"}${x(now - intervals[i].time)} ${y(value)}h0`).join("");
  fill("chart", svg("svg", { width: "100%", height: 130, role: "img", "aria-label": "Median and p99 search latency over the last minute" },
    ...[0, top / 2, top].flatMap((value) => [
      svg("path", { class: "rule", d: `M${left} ${y(value)}H${right}` }),
      svg("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, value === 0 ? "0" : duration(value)),
    ]),
    svg("text", { x: left, y: floor + 18 }, "a minute ago"),
    svg("text", { x: right, y: floor + 18, "text-anchor": "end" }, "now"),
    ...series.map(({ name, values }) => svg("path", { class: name, d: line(values) }))));
}
