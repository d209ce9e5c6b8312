import assert from "node:assert/strict";
import { test } from "node:test";
import { estimateQuantile, parseLatencyHistograms } from "../src/histogram.js";

function parseScrape(...counts: number[]) {
  const lines = ["0.001", "0.002", "+Inf"].map(
    (bound, index) => `keelson_request_duration_seconds_bucket{operation="get",le="${bound}"} ${counts[index]}`,
  );
  const histogram = parseLatencyHistograms(lines.join("\n")).get("get");
  assert.ok(histogram);
  return histogram;
}

test("a quantile covers only the observations between two scrapes", () => {
  assert.equal(estimateQuantile(0.5, parseScrape(1e6, 1e6, 1e6), parseScrape(1e6, 1e6 + 10, 1e6 + 10)), 0.0015);
  assert.equal(estimateQuantile(0.5, undefined, parseScrape(10, 10, 10)), 0.0005);
});

test("a quantile above the highest bound is that bound", () => {
  assert.equal(estimateQuantile(0.99, undefined, parseScrape(1, 1, 10)), 0.002);
});

test("an idle interval and a restart have no quantile", () => {
  assert.equal(estimateQuantile(0.5, parseScrape(5, 5, 5), parseScrape(5, 5, 5)), undefined);
  assert.equal(estimateQuantile(0.5, parseScrape(5, 5, 5), parseScrape(1, 1, 1)), undefined);
});
