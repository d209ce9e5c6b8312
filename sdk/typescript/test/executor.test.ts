import assert from "node:assert/strict";
import { once } from "node:events";
import os from "node:os";
import { test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { readClockUs } from "../src/clock.js";
import { Executor, type Registry } from "../src/executor.js";
import {
  NodeBatchSchema,
  RegistrationSchema,
  TaskKind,
  type WorkerBatch,
  WorkerBatchSchema,
} from "../src/gen/keelson/v1/worker_pb.js";
import { ConcurrencyLimiter } from "../src/limiter.js";
import { StartQueue } from "../src/start-queue.js";
import { computePingTimeout } from "../src/worker.js";
import type { AnyWorkflow } from "../src/workflow.js";

/** Returns an executor whose node the test plays. */
function startExecutor(registry: Omit<Registry, "queue">) {
  const sent: WorkerBatch[] = [];
  const send = (content: MessageInitShape<typeof WorkerBatchSchema>) => {
    sent.push(create(WorkerBatchSchema, content));
  };
  const executor = new Executor({ send }, { ...registry, queue: new StartQueue() });
  const deliverBatch = async (content: MessageInitShape<typeof NodeBatchSchema>) => {
    executor.handleBatch(create(NodeBatchSchema, content));
    // The queue yields to the event loop if a busy machine has prolonged its time slice.
    for (let index = 0; index < 8; index++) await setImmediate();
  };
  return { sent, deliverBatch };
}

test("a slow sink reports its progress before the end of the delivery", async () => {
  const sinks = new Map([["sink", () => setTimeout(400)]]);
  const { sent, deliverBatch } = startExecutor({ workflows: new Map(), sinks, limiter: new ConcurrencyLimiter() });
  const effects = Array(10).fill({ payload: new TextEncoder().encode("1") });
  await deliverBatch({ deliveries: [{ id: 1n, sink: "sink", effects }] });
  while (sent.length === 0) await setTimeout(10);
  const result = sent[0]?.deliveryResults[0];
  assert.equal(result?.error, "");
  assert.ok(result.deliveredCount > 0 && result.deliveredCount < effects.length, `${result.deliveredCount} effects`);
});

test("tasks with a concurrency limit of 1 start one at a time, on all streams", async () => {
  let startCount = 0;
  const hang = () => new Promise(() => startCount++);
  const workflow: AnyWorkflow = { name: "type", createState: () => ({}), methods: { hang } };
  const registry = { workflows: new Map([["type", workflow]]), sinks: new Map(), limiter: new ConcurrencyLimiter() };
  const [first, second] = [startExecutor(registry), startExecutor(registry)];
  const tasks = [{ id: 7n, type: "type", method: "hang", concurrencyLimit: 1 }];
  await first.deliverBatch({ tasks });
  await second.deliverBatch({ tasks });
  assert.deepEqual([first.sent.length, second.sent.length, startCount], [1, 0, 0]);
  await first.deliverBatch({ stepOutcomes: [{ id: first.sent[0]?.stepRequests[0]?.id }] });
  assert.deepEqual([second.sent.length, startCount], [0, 1]);
  await first.deliverBatch({ cancelledIds: [7n] });
  assert.equal(second.sent[0]?.stepRequests[0]?.runTaskId, 7n);
});

test("a delivery with a concurrency limit of 1 that hangs delays the next only briefly", async () => {
  const sinks = new Map([["sink", () => new Promise<void>(() => {})]]);
  const { sent, deliverBatch } = startExecutor({ workflows: new Map(), sinks, limiter: new ConcurrencyLimiter() });
  const delivery = { sink: "sink", effects: [{ payload: new TextEncoder().encode("1") }], concurrencyLimit: 1 };
  await deliverBatch({ deliveries: [1n, 2n].map((id) => ({ ...delivery, id })) });
  await deliverBatch({ stepOutcomes: [{ id: sent[0]?.stepRequests[0]?.id }] });
  assert.equal(sent.length, 1);
  while (sent.length === 1) await setTimeout(10);
  assert.equal(sent[1]?.stepRequests[0]?.runTaskId, 2n);
});

test("a hanging delivery with a concurrency limit of 1 delays an isolated step only briefly", async () => {
  const sinks = new Map([["sink", () => new Promise<void>(() => {})]]);
  const workflow: AnyWorkflow = { name: "type", createState: () => ({}), methods: { get: () => 1 } };
  const workflows = new Map([["type", workflow]]);
  const { sent, deliverBatch } = startExecutor({ workflows, sinks, limiter: new ConcurrencyLimiter() });
  const effects = [{ payload: new TextEncoder().encode("1") }];
  await deliverBatch({ deliveries: [{ id: 1n, sink: "sink", effects, concurrencyLimit: 1 }] });
  await deliverBatch({ stepOutcomes: [{ id: sent[0]?.stepRequests[0]?.id }] });
  await deliverBatch({ tasks: [{ id: 7n, type: "type", method: "get", concurrencyLimit: 1 }] });
  await setTimeout(2500);
  await setTimeout(100);
  assert.equal(sent[1]?.stepRequests[0]?.runTaskId, 7n);
});

test("isolated run functions start in growing groups, and never beside a step", async () => {
  const limiter = new ConcurrencyLimiter();
  let running: { name: string; controller: AbortController }[] = [];
  for (const name of "rrrsrrrrr") {
    const controller = new AbortController();
    void limiter.acquire(1, controller.signal, name === "r").then(() => running.push({ name, controller }));
  }
  const groups: string[] = [];
  for (await setTimeout(0); running.length > 0; await setTimeout(0)) {
    const ended = running;
    running = [];
    groups.push(ended.map(({ name }) => name).join(""));
    for (const { controller } of ended) controller.abort();
  }
  assert.deepEqual(groups, ["r", "rr", "s", "rrrr", "r"]);
});

test("a delivery fails if its function returns a generator", async () => {
  function* generate() {}
  const { sent, deliverBatch } = startExecutor({
    workflows: new Map(),
    sinks: new Map([["sink", () => generate()]]),
    subscriptions: new Map([["search", { handleChanges: () => generate() as never }]]),
    limiter: new ConcurrencyLimiter(),
  });
  await deliverBatch({
    deliveries: [
      { id: 1n, sink: "sink", effects: [{}] },
      { id: 2n, subscription: "search", changes: [{}] },
    ],
  });
  while (sent.length < 2) await setTimeout(10);
  for (const { deliveryResults } of sent) assert.match(deliveryResults[0]?.error ?? "", /has returned a generator/);
});

test("a late success counts unless the handler can have seen the abort", async () => {
  type Handler = (signal: AbortSignal, released: Promise<unknown>) => Promise<unknown>;
  const cases: [Handler, number][] = [
    [(signal) => new Promise((resolve) => signal.addEventListener("abort", resolve)), 0],
    [(signal) => new Promise((resolve) => Object.assign(signal, { onabort: resolve })), 0],
    [(signal) => once(AbortSignal.any([signal]), "abort"), 0],
    [(signal) => setTimeout(3_600_000, 0, { signal }).catch(() => {}), 0],
    [(signal, released) => released.then(() => signal.aborted), 0],
    [(_, released) => released, 1],
  ];
  for (const [handle, expectedCount] of cases) {
    const gate = new EventTarget();
    const runHandler = async (signal: AbortSignal) => void (await handle(signal, once(gate, "release")));
    const { sent, deliverBatch } = startExecutor({
      workflows: new Map(),
      sinks: new Map([["sink", (_: unknown, signal: AbortSignal) => runHandler(signal)]]),
      subscriptions: new Map([["subscription", { handleChanges: (_changes, _table, signal) => runHandler(signal) }]]),
      limiter: new ConcurrencyLimiter(),
    });
    await deliverBatch({
      deliveries: [
        { id: 1n, sink: "sink", effects: [{ payload: new TextEncoder().encode("1") }] },
        { id: 2n, subscription: "subscription", changes: [{}] },
        { id: 3n, sink: "sink", effects: [{ payload: new TextEncoder().encode("1") }], requestTimeoutMs: 600_000n },
      ],
    });
    await deliverBatch({ cancelledIds: [1n, 2n, 3n] });
    gate.dispatchEvent(new Event("release"));
    await deliverBatch({});
    const results = sent.flatMap((batch) => batch.deliveryResults);
    const counts = results.map((result) => (result.countsAfterCancellation ? result.deliveredCount : 0));
    assert.deepEqual(counts, [expectedCount, expectedCount, expectedCount], String(handle));
  }
});

test("cancelled or expired work does not start", async () => {
  let startCount = 0;
  const countStart = async () => void startCount++;
  const workflow: AnyWorkflow = { name: "type", createState: () => ({}), methods: { countStart }, run: countStart };
  const { sent, deliverBatch } = startExecutor({
    workflows: new Map([["type", workflow]]),
    sinks: new Map([["sink", countStart]]),
    subscriptions: new Map([["subscription", { handleChanges: countStart }]]),
    limiter: new ConcurrencyLimiter(),
  });
  const task = { type: "type", method: "countStart" };
  const delivery = { subscription: "subscription", changes: [{}] };
  await deliverBatch({
    tasks: [
      { ...task, id: 1n },
      { ...task, id: 2n, kind: TaskKind.RUN },
      { ...task, id: 3n, requestDeadlineUs: 1n },
    ],
    deliveries: [
      { ...delivery, id: 4n },
      { ...delivery, id: 5n, requestDeadlineUs: 1n },
      { id: 6n, sink: "sink", effects: [{ payload: new TextEncoder().encode("1") }] },
    ],
    cancelledIds: [1n, 2n, 4n, 6n],
  });
  const expired = sent.flatMap((batch) => batch.results).filter((result) => result.missedDeadline);
  assert.deepEqual([startCount, sent.length, expired.map((result) => result.id)], [0, 6, [3n]]);
});

test("a suspend counts towards a deadline", async (context) => {
  let startCount = 0;
  const countStart = async () => void startCount++;
  const { deliverBatch } = startExecutor({
    workflows: new Map(),
    sinks: new Map([["sink", countStart]]),
    subscriptions: new Map([["subscription", { handleChanges: countStart }]]),
    limiter: new ConcurrencyLimiter(),
  });
  const effects = [{ payload: new TextEncoder().encode("1") }];
  const deliverBoth = (requestDeadlineUs: bigint) =>
    deliverBatch({
      deliveries: [
        { id: 1n, subscription: "subscription", changes: [{}], requestDeadlineUs },
        { id: 2n, sink: "sink", effects, requestTimeoutMs: 60_000n, requestDeadlineUs },
      ],
    });
  const deadlineUs = BigInt(readClockUs() + 60e6);
  const [readUptime, readDate] = [os.uptime, Date.now];
  context.mock.method(os, "uptime", () => readUptime() + 3600);
  context.mock.method(Date, "now", () => readDate() + 3600e3);
  await deliverBoth(deadlineUs);
  assert.equal(startCount, 0);
  await deliverBoth(BigInt(readClockUs() + 60e6));
  assert.equal(startCount, 2);
});

test("groups grow under every limit after they have survived", async () => {
  const limiter = new ConcurrencyLimiter();
  const running: AbortController[] = [];
  for (let index = 0; index < 64 * 15; index++) {
    const controller = new AbortController();
    void limiter.acquire(64, controller.signal, true).then(() => running.push(controller));
  }
  const startCounts: number[] = [];
  for (await setImmediate(); running.length > 0; await setImmediate()) {
    startCounts.push(running.length);
    for (const controller of running.splice(0)) controller.abort();
  }
  assert.deepEqual(startCounts, [64, 128, 256, 512]);
});

test("run functions wait for no backlog of steps", async () => {
  for (const [limit, expectedIndex] of [
    [1, 2],
    [64, 64],
  ] as const) {
    const limiter = new ConcurrencyLimiter();
    const started: { isRun: boolean; controller: AbortController }[] = [];
    for (let index = 0; index <= 10 * limit; index++) {
      const [isRun, controller] = [index === 10 * limit, new AbortController()];
      void limiter.acquire(limit, controller.signal, isRun).then(() => started.push({ isRun, controller }));
    }
    for (let index = 0; index <= 10 * limit; index++) {
      await setImmediate();
      started[index]?.controller.abort();
    }
    assert.equal(started.length, 10 * limit + 1);
    assert.equal(
      started.findIndex(({ isRun }) => isRun),
      expectedIndex,
    );
  }
});

test("a backlog of handlers that compute yields to the event loop and to other methods", async () => {
  const started: string[] = [];
  const compute = () => {
    started.push("compute");
    for (const endTime = performance.now() + 11; performance.now() < endTime; );
    void setImmediate().then(() => started.push("yield"));
  };
  const methods = { compute, get: () => void started.push("get") };
  const workflows = new Map([["type", { name: "type", createState: () => ({}), methods }]]);
  const { sent, deliverBatch } = startExecutor({ workflows, sinks: new Map(), limiter: new ConcurrencyLimiter() });
  const names = ["compute", "compute", "compute", "get"];
  await deliverBatch({ tasks: names.map((method, index) => ({ id: BigInt(index + 1), type: "type", method })) });
  while (sent.length < names.length) await setTimeout(10);
  assert.deepEqual(started.slice(0, 6), ["compute", "yield", "get", "compute", "yield", "compute"]);
});

test("handlers that wait for each other all start", async () => {
  const releases: (() => void)[] = [];
  const wait = () =>
    new Promise<void>((resolve) => {
      if (releases.push(resolve) === 100) for (const release of releases) release();
    });
  const workflows = new Map([["type", { name: "type", createState: () => ({}), methods: { wait } }]]);
  const { sent, deliverBatch } = startExecutor({ workflows, sinks: new Map(), limiter: new ConcurrencyLimiter() });
  await deliverBatch({
    tasks: Array.from({ length: 100 }, (_, index) => ({ id: BigInt(index + 1), type: "type", method: "wait" })),
  });
  while (sent.length < 100) await setTimeout(10);
});

test("the ping timeout covers a stall within the handler's timeout", () => {
  const registration = create(RegistrationSchema, { types: [{ name: "type" }] });
  const timeouts = [1000, 10_000, 25_000, 40_000].map((stallMs) => computePingTimeout(stallMs, registration));
  assert.deepEqual(timeouts, [4000, 20_000, 30_000, 20_000]);
});

test("the queue announces a backlog before it starts more than a few handlers that wait", async () => {
  let startCount = 0;
  const announced = new Promise<number>((resolve) => {
    const queue = new StartQueue(() => resolve(startCount));
    for (let index = 0; index < 20; index++)
      queue.addJob("method", false, { run: () => new Promise(() => startCount++) });
  });
  assert.equal(await announced, 4);
});

test("the queue announces a large backlog as it arrives", () => {
  let announcementCount = 0;
  const queue = new StartQueue(() => announcementCount++);
  for (let index = 0; index < 1024; index++) queue.addJob("method", false, { run: () => {} });
  assert.equal(announcementCount, 1);
});

test("a job near its timeout starts last or at its cancellation", async () => {
  const [queue, started] = [new StartQueue(), [] as string[]];
  const jobs = { cancelled: { lateTime: 0, signal: AbortSignal.abort() }, late: { lateTime: 0 }, recent: {} };
  for (const [name, job] of Object.entries(jobs))
    queue.addJob("method", false, { ...job, run: () => void started.push(name) });
  while (started.length < 3) await setTimeout(10);
  assert.deepEqual(started, ["cancelled", "recent", "late"]);
});
