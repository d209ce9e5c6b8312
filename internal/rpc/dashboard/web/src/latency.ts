import { createElement, createSvgElement, updateContent } from "./dom.js";
import { formatSeconds } from "./format.js";
import { estimateQuantile, type Histogram, parseLatencyHistograms } from "./histogram.js";

const WINDOW_MS = 120_000;
const PLOT = { left: 44, right: 316, top: 8, bottom: 100 };
const SERIES = [
  { label: "p50", quantile: 0.5, color: "moving" },
  { label: "p99", quantile: 0.99, color: "failing" },
];

/** The latency in seconds of each of SERIES, between two scrapes. */
interface Sample {
  timeMs: number;
  seconds: (number | undefined)[];
}

/** Plots the latency quantiles of each operation since the page was opened. */
export class LatencyPlots {
  #previous: Map<string, Histogram> | undefined;
  readonly #samples = new Map<string, Sample[]>();

  addScrape(metrics: string, timeMs: number): void {
    const histograms = parseLatencyHistograms(metrics);
    for (const [operation, histogram] of this.#previous ? histograms : []) {
      const seconds = SERIES.map(({ quantile }) =>
        estimateQuantile(quantile, this.#previous?.get(operation), histogram),
      );
      const retained = this.#samples.get(operation)?.filter((sample) => sample.timeMs > timeMs - WINDOW_MS) ?? [];
      this.#samples.set(operation, [...retained, { timeMs, seconds }]);
    }
    this.#previous = histograms;
    const plots = [...this.#samples].flatMap(([operation, samples]) => createPlot(operation, samples, timeMs) ?? []);
    updateContent(
      "latency",
      ...(plots.length > 0 ? plots : [createElement("span", "muted", "No requests since this page was opened.")]),
    );
  }
}

function createPlot(operation: string, samples: Sample[], nowMs: number): HTMLElement | undefined {
  const latest = samples.findLast((sample) => sample.seconds[0] !== undefined);
  if (!latest) return undefined;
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
      // An interval without requests is a gap in the line.
      return samples[index - 1]?.seconds[seriesIndex] === undefined ? `M${point}L${point}` : `L${point}`;
    });
    return createSvgElement("path", { class: color, d: segments.join("") });
  });
  const legend = SERIES.map(({ label, color }, index) =>
    createElement("span", `badge ${color}`, `${label} ${formatSeconds(latest.seconds[index])}`),
  );
  return createElement(
    "div",
    "",
    createElement("div", "row", createElement("h3", "", operation), ...legend),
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
