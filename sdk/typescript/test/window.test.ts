import assert from "node:assert/strict";
import { test } from "node:test";
import { Cancellation } from "../src/cancellation.js";
import { CallWindow } from "../src/window.js";

for (const [timeoutMs, queueLengthLimit] of [
  [500, 500],
  [5000, 1500],
] as const) {
  test(`an overload of a link ends with its cause, with a timeout of ${timeoutMs} ms`, async (context) => {
    // Time advances in steps of 1 ms. The link carries one call in each, and a ping waits behind the calls.
    let now = 0;
    context.mock.method(performance, "now", () => now);
    context.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
    const link: { isPing: boolean; deliver: () => void }[] = [];
    const window = new CallWindow((deliver) => link.push({ isPing: true, deliver }) > 0);
    let successCount = 0;
    let lastFailedStartMs = -1;
    const runCall = async () => {
      const [startMs, deadline] = [now, now + timeoutMs];
      const hasSlot = window.tryAcquireSlot(timeoutMs) || (await window.waitForSlot(deadline, new Cancellation()));
      if (hasSlot) {
        await new Promise<void>((deliver) => link.push({ isPing: false, deliver }));
        window.releaseSlot();
      }
      if (hasSlot && now <= deadline) successCount++;
      else lastFailedStartMs = Math.max(lastFailedStartMs, startMs);
    };
    const runPhase = async (load: number, durationMs: number) => {
      let maxQueueLength = 0;
      successCount = 0;
      for (let step = 0, dueCount = 0; step < durationMs; step++, now++) {
        context.mock.timers.tick(1);
        for (dueCount += load; dueCount >= 1; dueCount--) void runCall();
        while (link[0]?.isPing) link.shift()?.deliver();
        link.shift()?.deliver();
        await new Promise(setImmediate);
        maxQueueLength = Math.max(maxQueueLength, link.length);
      }
      return maxQueueLength;
    };

    await runPhase(0.5, 2000);
    assert.equal(lastFailedStartMs, -1);
    await runPhase(3, 10_000);
    const maxQueueLength = await runPhase(3, 20_000);
    assert.ok(
      successCount > 16_000 && maxQueueLength < queueLengthLimit,
      JSON.stringify({ successCount, maxQueueLength }),
    );
    const endMs = now;
    await runPhase(0.5, 10_000);
    assert.ok(lastFailedStartMs < endMs + 500, `a call failed that started ${lastFailedStartMs - endMs} ms later`);
  });
}

for (const [delayMs, jitterMs, durationMs] of [
  [150, 0, 1000],
  [230, 0, 300],
  [230, 0, 1000],
  [230, 0, 10_000],
  [230, 50, 10_000],
  [300, 0, 1000],
  [300, 0, 10_000],
  [500, 0, 300],
  [500, 0, 1000],
  [500, 0, 1500],
  [700, 0, 1000],
  [1000, 0, 1000],
  [500, 0, 10_000],
  // A host or an event loop that keeps pausing.
  [20, 220, 20_000],
  [20, 900, 20_000],
] as const) {
  test(`a round trip of ${delayMs} ms with ${jitterMs} ms of jitter for ${durationMs} ms is no queue`, async (context) => {
    // Time advances in steps of 1 ms, with one call in each. No delay depends on the load.
    let now = 0;
    context.mock.method(performance, "now", () => now);
    context.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
    const [startMs, endMs] = [1000, 1000 + durationMs];
    const getDelayMs = () => (now >= startMs && now < endMs ? delayMs + ((now * 7919) % (jitterMs + 1)) : 30);
    const window = new CallWindow((deliver) => Boolean(setTimeout(deliver, getDelayMs())));
    let failureCount = 0;
    let lastWaitMs = 0;
    const runCall = async () => {
      if (!window.tryAcquireSlot(5000)) {
        lastWaitMs = now;
        if (!(await window.waitForSlot(now + 5000, new Cancellation()))) return void failureCount++;
      }
      setTimeout(() => window.releaseSlot(), getDelayMs());
    };
    for (; now < endMs + 500; now++) {
      context.mock.timers.tick(1);
      void runCall();
      await new Promise(setImmediate);
    }
    assert.ok(lastWaitMs < endMs + 1000, `a call waited at ${lastWaitMs} ms`);
    assert.equal(failureCount, 0);
  });
}

test("the calls in flight stay below a table's share of a node", () => {
  const window = new CallWindow(() => false);
  let count = 0;
  while (window.tryAcquireSlot(5000)) count++;
  assert.ok(count < (8192 / 8) * 7, `${count} calls are in flight`);
  while (count-- > 0) window.releaseSlot();
});
