import type { monitoring } from "./api.js";
import { createElement, createSvgElement, updateContent } from "./dom.js";
import { formatCount, formatSeconds } from "./format.js";

const WINDOW_MS = 120_000;
const MAX_SAMPLE_GAP_MS = 5000;
const PLOT = { left: 44, right: 316, top: 8, bottom: 100 };
const SERIES = [
  { label: "p50", color: "moving" },
  { label: "p99", color: "failing" },
];

interface Sample {
  timeMs: number;
  requestsPerSecond: number;
  /** The latency of each of SERIES, or undefined without a request. */
  seconds: (number | undefined)[];
}

function formatRate(requestsPerSecond: number): string {
  return `${formatCount(Math.round(Number(requestsPerSecond.toPrecision(3))))} requests/s`;
}

/** Shows the cluster's throughput, and plots the latency of each operation since the page was opened. */
export class TrafficPlots {
  readonly #samples = new Map<string, Sample[]>();

  addReport(traffic: monitoring.GetTrafficResponseJson, timeMs: number): void {
    let totalRate = 0;
    for (const { operation = "", p50Seconds, p99Seconds, requestsPerSecond = 0 } of traffic.operations ?? []) {
      const seconds = [p50Seconds, p99Seconds].map((value) => Number(value) || undefined);
      const retained = this.#samples.get(operation)?.filter((sample) => sample.timeMs > timeMs - WINDOW_MS) ?? [];
      this.#samples.set(operation, [...retained, { timeMs, requestsPerSecond: Number(requestsPerSecond), seconds }]);
      totalRate += Number(requestsPerSecond);
    }
    const nodeCounts = `${formatCount(traffic.reportingNodeCount)} of ${formatCount(traffic.runningNodeCount)}`;
    updateContent("throughput", `About ${formatRate(totalRate)}, from samples of ${nodeCounts} running nodes.`);
    updateContent(
      "latency",
      ...[...this.#samples].map(([operation, samples]) => createPlot(operation, samples, timeMs)),
    );
  }
}

function createPlot(operation: string, samples: Sample[], nowMs: number): HTMLElement | undefined {
  const latest = samples.at(-1);
  if (!latest || samples.every((sample) => sample.seconds[0] === undefined)) return undefined;
  const highest = Math.max(...samples.flatMap((sample) => sample.seconds.map((seconds) => seconds ?? 0)));
  const decade = 10 ** Math.floor(Math.log10(highest));
  const axisMaximum = decade * ([1, 2, 5].find((factor) => factor * decade >= highest) ?? 10);
  const getY = (seconds: number) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * seconds) / axisMaximum;
  const getX = (timeMs: number) => PLOT.right - ((PLOT.right - PLOT.left) * (nowMs - timeMs)) / WINDOW_MS;
  const grid = [0, axisMaximum / 2, axisMaximum].flatMap((seconds) => [
    createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: getY(seconds), y2: getY(seconds) }),
    createSvgElement("text", { x: PLOT.left - 4, y: getY(seconds) + 3, "text-anchor": "end" }, formatSeconds(seconds)),
  ]);
  const lines = SERIES.map(({ color }, seriesIndex) => {
    const segments = samples.map((sample, index) => {
      const seconds = sample.seconds[seriesIndex];
      if (seconds === undefined) return "";
      const point = `${getX(sample.timeMs)} ${getY(seconds)}`;
      // An interval without requests or without reports is a gap in the line.
      const previous = samples[index - 1];
      return previous?.seconds[seriesIndex] === undefined || sample.timeMs - previous.timeMs > MAX_SAMPLE_GAP_MS
        ? `M${point}L${point}`
        : `L${point}`;
    });
    return createSvgElement("path", { class: color, d: segments.join("") });
  });
  const legend = SERIES.map(({ label, color }, index) =>
    createElement(
      "span",
      `badge ${color}`,
      `${label} ${latest.seconds[index] ? formatSeconds(latest.seconds[index]) : "–"}`,
    ),
  );
  return createElement(
    "div",
    "",
    createElement("div", "row", createElement("h3", "", operation), formatRate(latest.requestsPerSecond), ...legend),
    createSvgElement(
      "svg",
      { class: "plot", viewBox: "0 0 320 116", role: "img", "aria-label": `Latency of ${operation}` },
      ...grid,
      createSvgElement("text", { x: PLOT.left, y: 114 }, `${formatSeconds(WINDOW_MS / 1000)} ago`),
      createSvgElement("text", { x: PLOT.right, y: 114, "text-anchor": "end" }, "now"),
      ...lines,
    ),
  );
}
