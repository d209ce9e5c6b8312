import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import {
  Client,
  Code,
  declareWorkflow,
  defineWorkflow,
  runWorker,
  type SinkEffect,
  WorkflowStatus,
} from "../src/index.js";
import { type Cluster, startCluster, waitUntil } from "./cluster.js";

let cluster: Cluster;
let client: Client;

before(async () => {
  cluster = await startCluster();
  client = new Client({ endpoints: cluster.endpoints, timeoutMs: 30_000 });
});

after(async () => {
  client.close();
  await cluster.stop();
});

async function collectValues<T>(values: AsyncIterable<T>): Promise<T[]> {
  const collected = [];
  for await (const value of values) collected.push(value);
  return collected;
}

test("items", async () => {
  assert.equal(await client.get("shipment-1", "status"), undefined);
  const conditions = [{ sortKey: "status", version: 0n }];
  const version = await client.put("shipment-1", "status", "Zürich", { conditions });
  await assert.rejects(client.put("shipment-1", "status", "lost", { conditions }), { code: Code.FailedPrecondition });
  const item = await client.get("shipment-1", "status");
  assert.deepEqual([new TextDecoder().decode(item?.value), item?.version], ["Zürich", version]);
  for (const _ of [1, 2])
    assert.equal(await client.increment("shipment-1", "count", 2n ** 60n + 1n, { requestId: "r1" }), 2n ** 60n + 1n);
  await client.delete("shipment-1", "status");
  assert.equal(await client.get("shipment-1", "status"), undefined);
  await assert.rejects(client.put("shipment-1", "large", new Uint8Array(2 ** 20 + 1)), { code: Code.InvalidArgument });
});

test("concurrent calls get their own results, and read-only calls write nothing", async () => {
  const shipment = declareWorkflow<{ get(input: object): { step: number } }>("shipment");
  const keys = Array.from({ length: 300 }, (_, index) => `concurrent-${index}`);
  await Promise.all(keys.map((key) => client.put(key, "", key)));
  const items = await Promise.all(keys.map((key) => client.get(key, "")));
  assert.deepEqual(
    items.map((item) => new TextDecoder().decode(item?.value)),
    keys,
  );
  await assert.rejects(client.call(shipment, "polled", "get", {}, { readOnly: true, requireExisting: true }), {
    code: Code.NotFound,
  });
  // A version counts the entries of its partition's log, of which an activation or a failover takes a few.
  const firstVersion = await client.put("polled", "", "");
  await Promise.all(keys.map(() => client.call(shipment, "polled", "get", {}, { readOnly: true })));
  assert.ok((await client.put("polled", "", "")) - firstVersion < keys.length / 2);
});

test("a node executes only calls with its own cluster ID", async () => {
  const { endpoints } = cluster;
  assert.throws(() => new Client({ endpoints, clusterId: "production" }), /clusterId is "production"/);
  const foreign = new Client({ endpoints, clusterId: "0123456789abcdef", timeoutMs: 3000 });
  await assert.rejects(foreign.put("cluster-id", "", "foreign"), /does not belong to cluster 0123456789abcdef/);
  foreign.close();
  const clusterId = JSON.parse(cluster.runCommand("status", "--json")).cluster_id;
  assert.match(clusterId, /^[0-9a-f]{16}$/);
  const own = new Client({ endpoints, clusterId, timeoutMs: 30_000 });
  assert.equal(await own.get("cluster-id", ""), undefined);
  own.close();
});

test("expiry and purge", async () => {
  const expireTime = new Date("2200-01-31T00:00:00Z");
  await client.put("customer-1", "dated", "", { expireTime });
  await client.put("customer-1", "permanent", "", { ttlMs: Infinity });
  await client.put("customer-1", "short", "", { ttlMs: 1 });
  await client.increment("customer-1", "counter", 1, { ttlMs: 3_600_000, requestId: "r1" });
  for (const ttlMs of [0, -1, Number.NaN])
    await assert.rejects(client.put("customer-1", "", "", { ttlMs }), RangeError);
  while (await client.get("customer-1", "short"));
  const [counter, dated, permanent] = await collectValues(client.scan("customer-1"));
  assert.ok(counter?.expireTime);
  assert.deepEqual(
    [dated?.expireTime?.seconds, permanent?.expireTime],
    [BigInt(expireTime.getTime() / 1000), undefined],
  );

  await client.purge("customer-1");
  await assert.rejects(client.increment("customer-1", "counter", 1, { ttlMs: 3_600_000, requestId: "r1" }), {
    code: Code.AlreadyExists,
  });
  assert.deepEqual(await collectValues(client.scan("customer-1")), []);
});

test("a key keeps a leading U+FEFF", async () => {
  const key = "\uFEFFkey";
  await client.put(key, key, "", { ttlMs: 3_600_000 });
  const items = (await collectValues(client.scanTable())).filter((item) => item.partitionKey.endsWith("key"));
  assert.deepEqual(
    items.map((item) => [item.partitionKey, item.sortKey]),
    [[key, key]],
  );
});

test("a large result commits, and an oversized result or an odd error fails only its step", async () => {
  const workflow = defineWorkflow({
    name: "limits",
    createState: () => ({}),
    methods: {
      writeMuch(step) {
        for (let index = 0; index < 4; index++) {
          step.putItem(String(index), "x".repeat(1_000_000));
          step.emit("discard", "x".repeat(1_000_000));
        }
      },
      emitOften(step) {
        for (let index = 0; index < 140_000; index++) step.emit("discard", 0);
      },
      throwLongMessage() {
        throw new Error("x".repeat(9 << 20));
      },
      throwBareObject() {
        throw Object.create(null);
      },
    },
  });
  const shutdown = new AbortController();
  const options = { endpoints: cluster.endpoints, signal: shutdown.signal, onWarning: () => {} };
  const worker = runWorker({ ...options, workflows: [workflow], sinks: { discard: () => {} } });
  try {
    await client.call(workflow, "id", "writeMuch", undefined);
    for (const [method, message] of [
      ["emitOften", /the limit is/],
      ["throwLongMessage", /xxx/],
      ["throwBareObject", /null prototype/],
    ] as const)
      await assert.rejects(client.call(workflow, "id", method, undefined), { code: Code.Aborted, message });
  } finally {
    shutdown.abort();
    await worker;
  }
});

test("a handler that blocks the event loop for longer than the timeouts of its stream commits", async () => {
  const workflow = defineWorkflow({
    name: "blocking",
    createState: () => ({ count: 0 }),
    methods: {
      compute(step) {
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3200);
        return ++step.state.count;
      },
    },
  });
  const shutdown = new AbortController();
  const options = { endpoints: cluster.endpoints, signal: shutdown.signal, onWarning: () => {} };
  const worker = runWorker({ ...options, workflows: [workflow] });
  try {
    assert.equal(await client.call(workflow, "id", "compute", undefined), 1);
  } finally {
    shutdown.abort();
    await worker;
  }
});

// It is expected to fail. README.md lists the known issue.
test("the first handler that blocks the event loop runs once", async () => {
  let runCount = 0;
  const workflow = defineWorkflow({
    name: "blocking-once",
    createState: () => ({ count: 0 }),
    methods: {
      compute(step) {
        if (++runCount === 1) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 8000);
        return ++step.state.count;
      },
    },
  });
  const shutdown = new AbortController();
  const options = { endpoints: cluster.endpoints, signal: shutdown.signal, onWarning: () => {} };
  const worker = runWorker({ ...options, workflows: [workflow] });
  try {
    assert.equal(await client.call(workflow, "id", "compute", undefined), 1);
  } finally {
    shutdown.abort();
    await worker;
  }
  assert.throws(() => assert.equal(runCount, 1), assert.AssertionError, "the known bug did not occur");
});

test("a scan crosses pages", async () => {
  const sortKeys = Array.from({ length: 1200 }, (_, index) => String(index).padStart(4, "0"));
  for (const half of [sortKeys.slice(0, 600), sortKeys.slice(600)])
    await client.write(
      "shipment-2",
      half.map((put) => ({ put, value: "" })),
    );
  const items = await collectValues(client.scan("shipment-2", { reverse: true, limit: 1100 }));
  assert.deepEqual(
    items.map((item) => item.sortKey),
    sortKeys.slice(100).reverse(),
  );
  const segments = await Promise.all(
    [0, 1, 2].map((segment) => collectValues(client.scanTable({ segment, segmentCount: 3 }))),
  );
  assert.deepEqual(
    segments
      .flat()
      .filter((item) => item.partitionKey === "shipment-2")
      .map((item) => item.sortKey),
    sortKeys,
  );
});

test("a workflow that is implemented in Go", async () => {
  const shipment = declareWorkflow<{ charge(input: { cents: number }): { step: number; billed_cents: number } }>(
    "shipment",
  );
  assert.equal((await client.call(shipment, "shipment-3", "charge", { cents: 500 })).billed_cents, 500);
  // @ts-expect-error The input has the wrong type.
  await assert.rejects(client.call(shipment, "shipment-3", "charge", { cents: "500" }), { code: Code.Aborted });
  await client.send(shipment, "shipment-3", "charge", { cents: 1 }, { delayMs: 3_600_000 });
  assert.equal((await client.describeWorkflow("shipment", "shipment-3")).timerCount, 1n);
  const steps = await collectValues(client.getWorkflowHistory("shipment", "shipment-3"));
  assert.deepEqual(
    steps.map((step) => [step.stepNumber, step.method, step.effects[0]?.sink]),
    [[1n, "charge", "billing"]],
  );
  await client.retryWorkflow("shipment", "shipment-3");
  await client.cancelWorkflow("shipment", "shipment-3");
  const cancelled = await collectValues(client.listWorkflows({ status: WorkflowStatus.CANCELLED }));
  assert.deepEqual(
    cancelled.map((workflow) => workflow.id),
    ["shipment-3"],
  );
});

test("the example", async () => {
  const path = fileURLToPath(new URL("../examples/parcel.js", import.meta.url));
  const { stdout } = await promisify(execFile)(process.execPath, [path, ...cluster.endpoints], { timeout: 30_000 });
  assert.match(stdout, /billed 500 cents with key \S+/);
  assert.match(stdout, /total 500 cents/);
});

test("each step and effect counts once while a node dies silently", async () => {
  const counter = defineWorkflow({
    name: "counter",
    createState: () => ({ count: 0 }),
    methods: {
      add(step) {
        step.emit("counts", ++step.state.count);
        return step.state.count;
      },
    },
  });
  const effects = new Map<string, string>();
  const recordEffect = ({ idempotencyKey, workflowId, payload }: SinkEffect<number>) =>
    void effects.set(idempotencyKey, `${workflowId}/${payload}`);
  const shutdown = new AbortController();
  const worker = runWorker({
    endpoints: cluster.endpoints,
    workflows: [counter],
    sinks: { counts: recordEffect },
    signal: shutdown.signal,
    onWarning: () => {},
  });
  const [faultTarget, ...others] = cluster.nodes;
  assert.ok(faultTarget);
  // Half of the clients prefer the target.
  const clients = Array.from(
    { length: 20 },
    (_, index) =>
      new Client({
        endpoints: [faultTarget.http_address, others[index % others.length]?.http_address ?? ""],
        timeoutMs: 30_000,
      }),
  );
  try {
    await Promise.all(
      clients.map(async (caller, index) => {
        for (let expected = 1; expected <= 20; expected++) {
          if (index === 0 && expected === 5) process.kill(faultTarget.pid, "SIGSTOP");
          assert.equal(await caller.call(counter, `counter-${index}`, "add", undefined), expected);
        }
      }),
    );
    await waitUntil("every effect is delivered", () => new Set(effects.values()).size === 400);
    assert.equal(effects.size, 400);
  } finally {
    process.kill(faultTarget.pid, "SIGCONT");
    for (const caller of clients) caller.close();
    shutdown.abort();
    await worker;
  }
});
