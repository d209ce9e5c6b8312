// The client and the worker of test/promises. Its Go files define the JSON formats, and the behavior of the handlers.
//
//   promise-check.js client ENDPOINTS
//   promise-check.js worker ENDPOINTS NAME EVENT_PATH

import { randomUUID } from "node:crypto";
import { openSync, writeSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { codeToString } from "@connectrpc/connect/protocol-connect";
import {
  type Change,
  Client,
  ConnectError,
  declareWorkflow,
  defineWorkflow,
  type Item,
  type Metadata,
  type Mutation,
  OutcomeUnknownError,
  PermanentError,
  type Reply,
  type Resident,
  runWorker,
  type SinkEffect,
  type Step,
} from "../src/index.js";

const NANOSECONDS_PER_MILLISECOND = 1e6;
const REPLY_STATUSES = { ok: 1, failed: 2, timed_out: 3 };

interface Operand {
  sortKey: string;
  value?: string;
  delta?: string;
}

interface Request {
  table?: string;
  partitionKey?: string;
  sortKey?: string;
  startKey?: string;
  endKey?: string;
  reverse?: boolean;
  limit?: number;
  requestId?: string;
  conditions?: { sortKey: string; version: string }[];
  mutations?: ({ put: Operand } | { delete: Operand } | { increment: Operand })[];
  type?: string;
  id?: string;
  method?: string;
  input?: string;
  delay?: string;
  readOnly?: boolean;
  requireExisting?: boolean;
  metadata?: Metadata;
}

interface RequestPlan {
  Receiver?: string;
  ReplyMethod: string;
  Timeout: number;
  Sleep?: number;
  Fails?: boolean;
  TransientFailureCount?: number;
}

interface Command {
  ID: string;
  Sender?: string;
  FiredTimer?: string;
  Receiver?: string;
  Timer?: string;
  TimerDelay?: number;
  Sleep?: number;
  ReadsCounter?: boolean;
  Fails?: boolean;
  Stops?: boolean;
  HasBusinessKey?: boolean;
  NextMetadata?: Metadata;
  Request?: RequestPlan;
  RequestNonce?: string;
  Reply?: object;
}

interface State {
  StepCount: number;
  Nonce: string;
  IsStopped: boolean;
}

const [mode, endpointList = "", workerName = "", eventPath = ""] = process.argv.slice(2);
const endpoints = endpointList.split(",");
const startTime = process.hrtime.bigint();
const account = declareWorkflow<{ apply(input: Command): State }>("account");

/** Encodes a bigint as a JSON number. */
function formatJson(value: unknown): string {
  const marked = JSON.stringify(value, (_, field) => (typeof field === "bigint" ? `bigint:${field}` : field));
  return marked.replace(/"bigint:(\d+)"/g, "$1");
}

function encodeBase64(value: Uint8Array | string): string {
  return Buffer.from(value).toString("base64");
}

function convertItem({ sortKey, value, version }: Item): object {
  return { sortKey, value: encodeBase64(value), version: String(version) };
}

function convertMutation(mutation: NonNullable<Request["mutations"]>[number]): Mutation {
  if ("put" in mutation) return { put: mutation.put.sortKey, value: Buffer.from(mutation.put.value ?? "", "base64") };
  if ("delete" in mutation) return { delete: mutation.delete.sortKey };
  return { increment: mutation.increment.sortKey, delta: BigInt(mutation.increment.delta ?? 0) };
}

async function executeRequest(client: Client, method: string, body: Request, timeoutMs: number): Promise<object> {
  const { partitionKey = "", id = "", requestId, metadata } = body;
  const workflow = declareWorkflow<Record<string, (input: unknown) => unknown>>(body.type ?? "");
  const input = body.input && JSON.parse(Buffer.from(body.input, "base64").toString());
  switch (method) {
    case "StoreService/Get": {
      const item = await client.get(partitionKey, body.sortKey ?? "", { timeoutMs });
      return item ? { item: convertItem(item) } : {};
    }
    case "StoreService/Scan": {
      const items = [];
      for await (const item of client.scan(partitionKey, { ...body, timeoutMs })) items.push(convertItem(item));
      return { items };
    }
    case "StoreService/Write": {
      const conditions = body.conditions?.map(({ sortKey, version }) => ({ sortKey, version: BigInt(version) }));
      const mutations = (body.mutations ?? []).map(convertMutation);
      const { version, counters } = await client.write(partitionKey, mutations, { conditions, requestId, timeoutMs });
      return { version: String(version), counters: counters.map(String) };
    }
    case "WorkflowService/Call": {
      const { readOnly, requireExisting } = body;
      const options = { requestId, metadata, readOnly, requireExisting, timeoutMs };
      return { output: encodeBase64(formatJson(await client.call(workflow, id, body.method ?? "", input, options))) };
    }
    default: {
      const delayMs = 1000 * Number.parseFloat(body.delay ?? "0");
      await client.send(workflow, id, body.method ?? "", input, { requestId, metadata, delayMs, timeoutMs });
      return {};
    }
  }
}

function describeError(error: unknown): object {
  const code = error instanceof ConnectError ? codeToString(error.code) : "unclassified";
  return { code, message: String(error), isUnknown: error instanceof OutcomeUnknownError };
}

async function serveRequests(): Promise<void> {
  const clients = new Map<string, Client>();
  for await (const line of createInterface({ input: process.stdin })) {
    const { ID, Method, Body, TimeoutMs } = JSON.parse(line);
    const client = clients.get(Body.table) ?? new Client({ endpoints, table: Body.table });
    clients.set(Body.table, client);
    executeRequest(client, Method, Body, TimeoutMs)
      .catch(describeError)
      .then((Result) => process.stdout.write(`${formatJson({ ID, Result })}\n`));
  }
  for (const client of clients.values()) client.close();
}

async function sleepNanoseconds(duration = 0): Promise<void> {
  if (duration > 0) await sleep(duration / NANOSECONDS_PER_MILLISECOND);
}

function sendRequest(step: Step<State>, plan: RequestPlan, nonce: string): void {
  const options = { replyMethod: plan.ReplyMethod, timeoutMs: plan.Timeout / NANOSECONDS_PER_MILLISECOND, name: nonce };
  const input = { ID: "", RequestNonce: nonce, Sleep: plan.Sleep ?? 0, Fails: plan.Fails ?? false };
  if (plan.Receiver) step.requestWorkflow(account, plan.Receiver, "apply", input, options);
  else step.requestSink("authorizations", { ...plan, Nonce: nonce }, options);
}

async function applyCommand(step: Step<State>, input: Command): Promise<State> {
  const nonce = randomUUID();
  const entry = {
    Command: input,
    Number: step.state.StepCount + 1,
    Nonce: nonce,
    PreviousNonce: step.state.Nonce,
    ActivationNumber: step.activationNumber,
    PartitionTime: 1000 * step.time.getTime(),
    HasMillisecondTime: true,
    Time: process.hrtime.bigint(),
    Metadata: step.metadata,
    CounterVersion: input.ReadsCounter ? ((await step.getItem("count"))?.version ?? 0n) : 0n,
  };
  if (input.NextMetadata) step.setMetadata(input.NextMetadata);
  await sleepNanoseconds(input.Sleep);
  step.state = { StepCount: entry.Number, Nonce: nonce, IsStopped: step.state.IsStopped || input.Stops === true };
  step.putItem(`step/${nonce}`, formatJson(entry));
  step.emit("ledger", nonce);
  if (input.HasBusinessKey) step.emit("charges", `operation ${input.ID}`, { businessKey: input.ID });
  if (input.FiredTimer) step.emit("charges", `timer of ${input.ID}`);
  if (input.Sender) step.emit("charges", `message of ${input.ID}`);
  if (input.Receiver) step.send(account, input.Receiver, "apply", { ID: nonce, Sender: step.id });
  if (input.Request) sendRequest(step, input.Request, nonce);
  if (input.Timer && input.TimerDelay) {
    const delayMs = input.TimerDelay / NANOSECONDS_PER_MILLISECOND;
    step.setTimer(input.Timer, delayMs, "apply", { ID: nonce, FiredTimer: input.Timer });
  } else if (input.Timer) {
    step.cancelTimer(input.Timer);
  }
  if (input.Fails) throw new Error(`requested failure of execution ${nonce}`);
  return step.state;
}

async function applyReply(step: Step<State>, reply: Reply<State>): Promise<void> {
  await applyCommand(step, { ID: "", Reply: { ...reply, status: REPLY_STATUSES[reply.status] } });
}

function defineAccount(name: string) {
  return defineWorkflow({
    name,
    maxAttempts: 1000,
    createState: (): State => ({ StepCount: 0, Nonce: "", IsStopped: false }),
    methods: { apply: applyCommand, query: (step) => step.state },
    replies: { reply: applyReply, count_reply: (step) => void step.state.StepCount++ },
  });
}

/** Returns a function that appends events with one write. Its leading newline ends a line that SIGKILL has truncated. */
function openEventFile(path: string): (...events: object[]) => void {
  const descriptor = openSync(path, "a");
  return (...events) => {
    const lines = events.map((event) => formatJson({ ...event, Time: process.hrtime.bigint() }));
    writeSync(descriptor, `\n${lines.join("\n")}\n`);
  };
}

function describeEffect({ table, workflowId, idempotencyKey, metadata }: SinkEffect<unknown>): object {
  return { Table: table, WorkflowID: workflowId, IdempotencyKey: idempotencyKey, Metadata: metadata };
}

function describeChange(change: Change, table: string): object {
  return {
    ConsumerStart: startTime,
    Table: table,
    Key: change.partitionKey,
    ConfigurationNumber: change.configurationNumber,
    Version: change.version,
    Purged: change.purged,
    Mutations: change.mutations.map((mutation) =>
      mutation.deleted ? mutation : { ...mutation, value: encodeBase64(mutation.value) },
    ),
  };
}

async function serveTasks(): Promise<void> {
  const appendEvent = openEventFile(eventPath);
  const appendFeedEvents = openEventFile(`${eventPath}.feed`);

  async function runResident(resident: Resident<State>): Promise<void> {
    for (; ; await sleep(30)) {
      const state = await resident.commitStep((step) =>
        step.state.IsStopped ? step.state : applyCommand(step, { ID: "" }),
      );
      if (state.IsStopped) return;
      // A higher number belongs to a restored table.
      if (resident.activationNumber <= 2n ** 53n)
        appendEvent({ Table: "default", WorkflowID: resident.id, Nonce: state.Nonce });
    }
  }

  async function answerRequest(effect: SinkEffect<RequestPlan & { Nonce: string }>): Promise<Partial<State>> {
    const { Nonce, Fails, Sleep, TransientFailureCount = 0 } = effect.payload;
    const attemptNonce = randomUUID();
    const isTransient = effect.failureCount < TransientFailureCount;
    const Status = isTransient ? 0 : REPLY_STATUSES[Fails ? "failed" : "ok"];
    appendEvent({ ...describeEffect(effect), Nonce, AttemptNonce: attemptNonce, Status, MinStartTime: startTime });
    await sleepNanoseconds(Sleep);
    if (isTransient) throw new Error(attemptNonce);
    if (Fails) throw new PermanentError(attemptNonce);
    return { Nonce: attemptNonce };
  }

  function recordChanges(changes: Change[], table: string): void {
    const fails = Math.random() < 1 / 50;
    const count = fails ? Math.floor(Math.random() * (changes.length + 1)) : changes.length;
    appendFeedEvents(...changes.slice(0, count).map((change) => describeChange(change, table)));
    if (fails) throw new Error("requested failure of the consumer");
  }

  const shutdown = new AbortController();
  process.once("SIGTERM", () => shutdown.abort());
  await runWorker({
    endpoints,
    name: workerName,
    workflows: [defineAccount("account"), { ...defineAccount("resident"), run: runResident }],
    sinks: {
      ledger: (effect: SinkEffect<string>) => appendEvent({ ...describeEffect(effect), Nonce: effect.payload }),
      charges: (effect: SinkEffect<string>) => appendEvent({ ...describeEffect(effect), Charge: effect.payload }),
      authorizations: answerRequest,
    },
    subscriptions: {
      live: { handleChanges: recordChanges, handleGap: (Gap, Table) => appendFeedEvents({ Gap, Table }) },
    },
    signal: shutdown.signal,
  });
}

await (mode === "client" ? serveRequests() : serveTasks());
