// The program that test/conformance/README.md specifies.

import { once } from "node:events";
import { appendFileSync, existsSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import {
  type Change,
  Client,
  declareWorkflow,
  defineWorkflow,
  PermanentError,
  type Reply,
  runWorker,
  type SinkEffect,
  type Step,
} from "../src/index.js";

interface Action {
  op: string;
  key?: string;
  value?: string;
  number?: number;
  actions?: Action[];
}

interface State {
  log: string[];
}

const {
  KEELSON_HTTP_ENDPOINTS = "",
  CONFORMANCE_WORKER: name = "",
  CONFORMANCE_DIRECTORY: directory = "",
} = process.env;
const endpoints = KEELSON_HTTP_ENDPOINTS.split(",");
const client = new Client({ endpoints });
const peer = declareWorkflow<{ execute(actions: Action[]): State & { reads: string[] } }>("conformance");
const decoder = new TextDecoder();

function recordEvent(event: string, workflowId: string, key = "", value = ""): void {
  appendFileSync(
    join(directory, "events.jsonl"),
    `${JSON.stringify({ event, worker: name, workflow_id: workflowId, key, value })}\n`,
  );
}

async function waitForAbort(signal: AbortSignal): Promise<void> {
  if (!signal.aborted) await once(signal, "abort");
}

async function executeAction(
  step: Step<State>,
  reads: string[],
  { op, key = "", value = "", number = 0, actions = [] }: Action,
): Promise<unknown> {
  switch (op) {
    case "append":
      return step.state.log.push(value);
    case "fail":
      return step.failureCount <= number && Promise.reject(new Error(value));
    case "panic":
      throw value;
    case "sleep":
      recordEvent("sleeping", step.id);
      return sleep(number);
    case "await_cancel":
      await waitForAbort(step.signal);
      return recordEvent("cancelled", step.id);
    case "emit":
      return step.emit("conformance", value);
    case "emit_with_key":
      return step.emit("conformance", value, { businessKey: key });
    case "send":
      return step.send(peer, key, "execute", actions, { delayMs: number });
    case "request_sink":
      return step.requestSink("conformance_reply", value, { name: key, replyMethod: "log_reply", timeoutMs: number });
    case "request_workflow":
      return step.requestWorkflow(peer, key, "execute", actions, {
        name: value,
        replyMethod: "log_reply",
        timeoutMs: number,
      });
    case "set_timer":
      return step.setTimer(key, number, "execute", actions);
    case "cancel_timer":
      return step.cancelTimer(key);
    case "put":
      return step.putItem(key, value);
    case "delete":
      return step.deleteItem(key);
    case "increment":
      return step.incrementItem(key, number);
    case "require":
      return step.requireVersion(key, BigInt(number));
    case "get":
      return reads.push(decoder.decode((await step.getItem(key))?.value));
    case "get_long_key":
      return step.getItem("x".repeat(number));
    case "scan":
      for await (const item of step.scanItems({ startKey: key, endKey: value }))
        reads.push(`${item.sortKey}=${decoder.decode(item.value)}`);
      return;
    case "call":
      return reads.push(...(await client.call(peer, key, "execute", actions, { requestId: value })).log);
    case "query": {
      const options = { readOnly: true, requireExisting: true, metadata: { trace: value } };
      return reads.push(...(await client.call(peer, key, "execute", actions, options)).reads);
    }
    case "get_trace":
      return reads.push(step.metadata.trace ?? "");
    case "set_trace":
      return step.setMetadata({ trace: `${step.metadata.trace}${value}` });
    case "complete":
      return step.completeWorkflow();
    case "delete_workflow":
      return step.deleteWorkflow();
    default:
      throw new Error(`unknown op "${op}"`);
  }
}

function logReply(step: Step<State>, reply: Reply<State>): void {
  const detail = reply.status === "ok" ? reply.output.log.join() : reply.status === "failed" ? reply.error : "";
  step.state.log.push(`${reply.name} ${reply.status} ${reply.pendingCount} ${reply.sink}${reply.workflowId} ${detail}`);
  step.putItem(`key/${reply.name}`, reply.idempotencyKey);
}

async function answerRequest(effect: SinkEffect<string>, signal: AbortSignal): Promise<State> {
  const { workflowId, idempotencyKey, payload, failureCount } = effect;
  recordEvent("attempted", workflowId, idempotencyKey, payload);
  if (payload === "decline") throw new PermanentError("declined");
  if (payload === "down" || (payload === "retry" && failureCount === 0)) throw new Error("the provider is down");
  if (payload === "hang") await waitForAbort(signal);
  signal.throwIfAborted();
  return { log: [payload] };
}

const conformance = defineWorkflow({
  name: "conformance",
  handlerTimeoutMs: 2000,
  maxAttempts: 3,
  replies: { log_reply: logReply },
  createState: (): State => ({ log: [] }),
  methods: {
    async execute(step, actions: Action[] | null) {
      const reads: string[] = [];
      for (const action of actions ?? []) await executeAction(step, reads, action);
      return { log: step.state.log, reads, worker: name };
    },
  },
});

const resident = defineWorkflow({
  name: "conformance_resident",
  createState: (): State => ({ log: [] }),
  methods: {},
  residentIds: ["singleton"],
  async run({ id, signal, commitStep }) {
    recordEvent("run_started", id);
    await commitStep((step) => step.state.log.push(name));
    await waitForAbort(signal);
    recordEvent("run_cancelled", id);
  },
});

const values = defineWorkflow({
  name: "conformance_values",
  createState: () => ({ cents: 0, owner: { name: "", visits: 0 }, parcels: [] as { id: string; visits: number }[] }),
  methods: {
    visit(step, input: { cents: number; name?: string }) {
      const { cents, owner, parcels } = step.state;
      for (const parcel of parcels) parcel.visits++;
      step.state = {
        ...step.state,
        cents: cents + input.cents,
        owner: { ...owner, name: input.name ?? owner.name, visits: owner.visits + 1 },
      };
    },
    store_lossy_value(step) {
      Object.assign(step.state.owner, { name: new Set(["lost"]) });
    },
    schedule(step, year: number) {
      step.setTimer("due", new Date(Date.UTC(year, 0)), "visit", { cents: 1 });
    },
  },
});

const corpus = defineWorkflow({
  name: "conformance_corpus",
  createState: () => ({ any: null, float: 0, integer: 0, text: "", data: "", time: null, visits: 0 }),
  methods: {
    [`visit_${name}`](step) {
      step.state.visits++;
      return step.state;
    },
    [`store_${name}`](step, input) {
      step.state = input;
      return step.state;
    },
  },
});

const backlog = defineWorkflow({
  name: "conformance_backlog",
  createState: () => ({}),
  methods: {
    async compute(step, durationMs: number) {
      await step.getItem("count");
      for (const endTime = performance.now() + durationMs; performance.now() < endTime; );
      step.incrementItem("count", 1n);
    },
  },
});

function recordDelivery({ workflowId, idempotencyKey, payload, metadata }: SinkEffect<string>): void {
  if (existsSync(join(directory, "sink-down"))) throw new Error("the sink is down");
  if (metadata.trace) recordEvent("traced", workflowId, "", metadata.trace);
  recordEvent("delivered", workflowId, idempotencyKey, payload);
}

function recordChanges(changes: Change[]): void {
  if (existsSync(join(directory, "subscription-down"))) throw new Error("the subscription is down");
  for (const { partitionKey, version, mutations, purged } of changes) {
    const parts = mutations.map((mutation) =>
      mutation.deleted
        ? `-${mutation.sortKey}`
        : `${mutation.sortKey}=${new TextDecoder().decode(mutation.value)}${mutation.expireTime ? `@${mutation.expireTime.getTime()}` : ""}`,
    );
    recordEvent("changed", partitionKey, String(version), purged ? "purged" : parts.join(" "));
  }
}

const shutdown = new AbortController();
process.once("SIGTERM", () => shutdown.abort());
await runWorker({
  endpoints,
  name,
  workflows: [conformance, resident, values, corpus, backlog],
  sinks: { conformance: recordDelivery, conformance_reply: answerRequest },
  subscriptions: {
    conformance: { handleChanges: recordChanges, handleGap: (reason, table) => recordEvent("gap", table, "", reason) },
  },
  signal: shutdown.signal,
});
client.close();
