import assert from "node:assert/strict";
import { test } from "node:test";
import { parseJson } from "../src/json.js";

// It is expected to fail. README.md lists the known issue.
test("an integer that its float only approximates is refused", () => {
  const requireRefusal = () => assert.throws(() => parseJson("input", "1234567890123456800"), RangeError);
  assert.throws(requireRefusal, assert.AssertionError, "the known bug did not occur");
});
