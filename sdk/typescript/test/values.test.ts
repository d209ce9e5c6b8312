import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { create } from "@bufbuild/protobuf";
import { TaskSchema } from "../src/gen/keelson/v1/worker_pb.js";
import { Client, declareWorkflow, runWorker } from "../src/index.js";
import { Step } from "../src/step.js";

/** Runs one step, and returns the state that it stores. */
async function runStep<State>(
  stored: string | undefined,
  createState: () => State,
  handler: (step: Step<State>) => unknown,
): Promise<string | undefined> {
  const task = create(TaskSchema, { state: new TextEncoder().encode(stored), time: BigInt(Date.now()) * 1000n });
  const result = await Step.execute(task, createState, () => assert.fail(), new AbortController().signal, handler);
  const state = result.stateWithDefaults.length > 0 ? result.stateWithDefaults : result.state;
  return state && new TextDecoder().decode(state);
}

test("a value that JSON does not preserve fails the step", async () => {
  class Money {
    cents = 1;
  }
  const circular: unknown[] = [];
  circular.push(circular);
  const lossyValues = [new Map([[1, 2]]), new Set([1]), new Money(), Number.NaN, Infinity, 1n, [undefined], Array(1)];
  lossyValues.push(Object.assign([], { [2 ** 32]: 1 }), Object.assign([1], { "-1": 1 }), { [Symbol()]: 1 } as never);
  lossyValues.push(new (class Stack extends Array {})(), Object.create(Object.assign(Object.create(null), { a: 1 })));
  for (const value of [...lossyValues, () => 1, Symbol(), "\ud800", { "\ud800": 1 }, new Date(Number.NaN), circular]) {
    for (const handler of [
      (step: Step<object>) => void Object.assign(step.state, { nested: [{ value }] }),
      (step: Step<object>) => step.emit("sink", { nested: [{ value }] }),
      (step: Step<object>) => step.setTimer("timer", 1, "method", { nested: [{ value }] }),
      () => ({ nested: [{ value }] }),
    ])
      await assert.rejects(
        runStep(undefined, () => ({}), handler),
        /nested\[0\]\.value.* JSON does not preserve|circular/s,
      );
  }
});

test("a Date is a valid payload, but not a valid state", async () => {
  await runStep(
    "{}",
    () => ({}),
    (step) => step.emit("sink", new Date()),
  );
  await assert.rejects(
    runStep(
      "{}",
      () => ({}),
      (step) => Object.assign(step.state, { due: new Date() }),
    ),
    /state\.due is an instance of Date/,
  );
});

test("a worker refuses a lossy createState at registration", async () => {
  const workflows = [{ name: "lossy", createState: () => ({ seen: new Set() }), methods: {} }];
  await assert.rejects(
    runWorker({ endpoints: ["127.0.0.1:0"], workflows, signal: AbortSignal.abort() }),
    /createState\(\)\.seen/,
  );
});

test("a new field gets its default, and a removed one stays removed", async () => {
  const createState = () => ({ count: 0, stock: { apples: 1 } as Record<string, number>, duty: 7 });
  const removed = await runStep(
    '{"count":1,"stock":{"apples":3}}',
    createState,
    (step) => delete step.state.stock.apples,
  );
  assert.equal(removed, '{"count":1,"stock":{},"duty":7,"$removed":["/stock/apples"]}');
  assert.equal(
    await runStep(removed, createState, (step) => assert.deepEqual(step.state, { count: 1, stock: {}, duty: 7 })),
    undefined,
  );
  const byOlderCode = await runStep(
    removed,
    () => ({ count: 0 }),
    (step) => step.state.count++,
  );
  assert.equal(byOlderCode, removed?.replace("1", "2"));
  const restored = await runStep(removed, createState, (step) => Object.assign(step.state.stock, { apples: 2 }));
  assert.equal(restored, '{"count":1,"stock":{"apples":2},"duty":7}');
});

test("what a handler assigns or deletes is what is stored", async () => {
  type State = { count: number; phase: { draft: string } | { sent: true }; note?: string; added?: number };
  const createState = (): State => ({ count: 0, phase: { draft: "" }, note: undefined });
  const stored = '{"count":1,"phase":{"draft":"a","added":1},"note":"n","added":2}';
  for (const [handler, expected] of [
    [(step) => Object.assign(step, { state: createState() }), '{"count":0,"phase":{"draft":""}}'],
    [(step) => step.state.count++, stored.replace("1", "2")],
    [
      (step) => {
        const copy = { ...step.state };
        delete copy.added;
        step.state = copy;
      },
      '{"count":1,"phase":{"draft":"a","added":1},"note":"n"}',
    ],
    [(step) => delete step.state.added, '{"count":1,"phase":{"draft":"a","added":1},"note":"n"}'],
    [
      (step) => Object.assign(step.state, { phase: { sent: true } }),
      '{"count":1,"phase":{"sent":true},"note":"n","added":2,"$removed":["/phase/draft"]}',
    ],
  ] satisfies [(step: Step<State>) => unknown, string][])
    assert.equal(await runStep(stored, createState, (step) => void handler(step)), expected);
});

test("totals that a handler has reset are not billed again", async () => {
  const createState = () => ({ totals: { EUR: 0 } as Record<string, number> });
  const billed: Record<string, number>[] = [];
  const billTotals = (step: Step<ReturnType<typeof createState>>) => {
    billed.push(step.state.totals);
    step.state.totals = { EUR: 0 };
  };
  const charged = await runStep(undefined, createState, (step) => Object.assign(step.state.totals, { EUR: 1, USD: 5 }));
  await runStep(await runStep(charged, createState, billTotals), createState, billTotals);
  assert.deepEqual(billed, [{ EUR: 1, USD: 5 }, { EUR: 0 }]);
});

test("workflows do not share the result of createState", async () => {
  const shared = { log: [] as string[] };
  for (const stored of [undefined, "{}", undefined])
    assert.equal(
      await runStep(
        stored,
        () => shared,
        (step) => step.state.log.push("a"),
      ),
      '{"log":["a"]}',
    );
});

test("a step stores the defaults that its effects may depend on", async () => {
  const createState = () => ({ reference: "random" });
  assert.equal(
    await runStep(undefined, createState, (step) => step.emit("sink", step.state)),
    '{"reference":"random"}',
  );
  assert.equal(await runStep(undefined, createState, () => {}), undefined);
});

test("another encoding of the same state is no change", async () => {
  assert.equal(
    await runStep(
      '{"text":"\\u003c", "ratio":1.0}',
      () => ({}),
      () => {},
    ),
    undefined,
  );
});

test("another order of integer keys is no change", async () => {
  for (const stored of ['{"10":1,"9":2}', '{"a":1,"5":2}', '{"a":15e-1}'])
    assert.equal(
      await runStep(
        stored,
        () => ({}),
        () => {},
      ),
      undefined,
    );
});

test("a change after the handler has returned is an error", async () => {
  let leaked: Step<object> | undefined;
  await runStep(
    undefined,
    () => ({}),
    (step) => {
      leaked = step;
    },
  );
  assert.throws(() => leaked?.emit("sink", 1), /has ended/);
});

test("the client refuses arguments that protobuf would alter", async () => {
  const client = new Client({ endpoints: ["127.0.0.1:0"], timeoutMs: 100 });
  const workflow = declareWorkflow<{ run(input: unknown): void }>("type");
  await assert.rejects(client.put("key\ud800", "", ""), /partitionKey .* unpaired surrogate/);
  await assert.rejects(client.put("key", "", "\ud800"), /value .* unpaired surrogate/);
  await assert.rejects(client.delete("key", undefined as never), /sortKey has type undefined/);
  await assert.rejects(client.put("key", "", undefined as never), /value has type undefined/);
  await assert.rejects(
    client.put("key", "", "", { conditions: [{ sortKey: "", version: undefined as never }] }),
    /version is undefined/,
  );
  await assert.rejects(client.increment("key", "", 2 ** 53), /delta is 9007199254740992/);
  await assert.rejects(client.increment("key", "", 2n ** 63n), /delta is 9223372036854775808/);
  await assert.rejects(client.scan("key", { limit: Number.NaN }).next(), /limit is NaN/);
  await assert.rejects(client.send(workflow, "id", "run", 1, { delayMs: Number.NaN }), /delayMs is NaN/);
  await assert.rejects(client.call(workflow, "id", "run", new Map()), /input is an instance of Map/);
  client.close();
});

test("a default that a handler assigns is stored", async () => {
  const createState = () => ({ cents: 0, terms: { rate: 100 }, limits: { daily: 5 } });
  type Handler = (step: Step<ReturnType<typeof createState>>) => unknown;
  for (const stored of [undefined, '{"cents":0,"terms":{}}']) {
    for (const handler of [
      (step) => Object.assign(step.state.terms, { rate: 100 }),
      (step) => Object.assign(step.state.limits, { daily: 5 }),
      (step) => Object.assign(step.state, { terms: { rate: 100 } }),
      (step) => Object.assign(step, { state: { ...step.state, limits: { daily: 5 } } }),
    ] satisfies Handler[])
      assert.equal(await runStep(stored, createState, (step) => void handler(step)), JSON.stringify(createState()));
    const readState: Handler = ({ state }) => {
      assert.deepEqual([state, structuredClone(state)], [createState(), createState()]);
      assert.equal(inspect(state), inspect(createState()));
    };
    assert.equal(await runStep(stored, createState, readState), undefined);
  }
  assert.equal(await runStep('{"cents":0}', createState, (step) => Object.assign(step.state, { cents: 0 })), undefined);
});

test("a handler that leaves every value equal requires no change", async () => {
  const createState = () => ({ cents: 0, terms: { rate: 100 } });
  for (const stored of ["", '{"cents":0}']) {
    for (const handler of [
      (step) => Object.assign(step, { state: { ...step.state } }),
      (step) => Object.assign(step, { state: structuredClone(step.state) }),
      (step) => Object.assign(step, { state: JSON.parse(JSON.stringify(step.state)) }),
      ({ state }) => Object.assign(state.terms, { rate: 100 }),
      ({ state }) => Object.freeze(state),
      ({ state }) => Object.fromEntries(Reflect.ownKeys(state).map((key) => [key, Reflect.get(state, key)])),
    ] satisfies ((step: Step<ReturnType<typeof createState>>) => unknown)[]) {
      const task = create(TaskSchema, { state: new TextEncoder().encode(stored) });
      const result = await Step.execute(
        task,
        createState,
        () => assert.fail(),
        new AbortController().signal,
        (step) => {
          const output = handler(step);
          return output === step ? step.state : output;
        },
      );
      assert.equal(result.state, undefined);
    }
  }
});

test("a number that JavaScript would round fails the step", async () => {
  const countScan = (number: string) =>
    runStep(
      `{"balance":${number}}`,
      () => ({ count: 0 }),
      (step) => step.state.count++,
    );
  for (const number of ["1234.567890123456789012", "9007199254740993.0", "0.10000000000000001", "1e-400", "4.9e-324"])
    await assert.rejects(countScan(number), /which JavaScript rounds/);
  for (const number of [
    "0.30000000000000004",
    "1.50000000000000000000",
    "1.2345678901234568E-5",
    "-0.0e-100",
    "1E+300",
  ])
    assert.equal(await countScan(number), `{"balance":${Number(number)},"count":1}`);
});

test("a hidden toJSON method in a state, and a Map as metadata, fail the step", async () => {
  for (const value of [[1], { cents: 1 }]) {
    Object.defineProperty(value, "toJSON", { value: () => 0 });
    await assert.rejects(
      runStep(
        "{}",
        () => ({}),
        (step) => Object.assign(step.state, { value }),
      ),
      /value\.toJSON/,
    );
  }
  await assert.rejects(
    runStep(
      "{}",
      () => ({}),
      (step) => step.setMetadata(new Map() as never),
    ),
    /metadata is a collection/,
  );
});

test("a worker refuses a generator function at registration", async () => {
  async function* generate() {}
  const workflow = { name: "order", createState: () => ({}), methods: {} };
  for (const options of [
    { sinks: { generate } },
    { subscriptions: { search: { handleChanges: generate as never } } },
    { workflows: [{ ...workflow, replies: { generate: generate as never } }] },
    { workflows: [{ ...workflow, run: generate as never }] },
  ])
    await assert.rejects(runWorker({ ...options, signal: AbortSignal.abort() }), /is a generator function/);
});
