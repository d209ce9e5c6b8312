/** Cumulative counts by upper bound in seconds. */
export type Histogram = Map<number, number>;

/** Reads the request latency histogram of each operation from the Prometheus text format. */
export function parseLatencyHistograms(metrics: string): Map<string, Histogram> {
  const histograms = new Map<string, Histogram>();
  for (const [, labels = "", count] of metrics.matchAll(/^keelson_request_duration_seconds_bucket\{(.*)\} (\S+)$/gm)) {
    const operation = /\boperation="([^"]*)"/.exec(labels)?.[1] ?? "all";
    const bound = Number(/\ble="([^"]*)"/.exec(labels)?.[1]?.replace("+Inf", "Infinity"));
    const histogram = histograms.get(operation) ?? new Map<number, number>();
    histograms.set(operation, histogram.set(bound, (histogram.get(bound) ?? 0) + Number(count)));
  }
  return histograms;
}

/**
 * Estimates a quantile of the observations between two scrapes by linear interpolation, as Prometheus does. It returns
 * undefined if there are none, or if the process restarted.
 */
export function estimateQuantile(
  quantile: number,
  earlier: Histogram | undefined,
  later: Histogram,
): number | undefined {
  const countUpTo = (bound: number) => (later.get(bound) ?? 0) - (earlier?.get(bound) ?? 0);
  const rank = quantile * countUpTo(Infinity);
  if (rank <= 0) return undefined;
  let lowerBound = 0;
  for (const bound of later.keys()) {
    if (bound === Infinity) break;
    if (countUpTo(bound) >= rank) {
      const lowerCount = countUpTo(lowerBound);
      return lowerBound + ((bound - lowerBound) * (rank - lowerCount)) / (countUpTo(bound) - lowerCount);
    }
    lowerBound = bound;
  }
  return lowerBound;
}
