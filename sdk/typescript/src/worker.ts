import { randomInt, randomUUID } from "node:crypto";
import { once } from "node:events";
import { hostname } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { ConnectError } from "@connectrpc/connect";
import { type ConnectionOptions, getEndpoints } from "./connection.js";
import { checkInteger, checkString, formatError } from "./encoding.js";
import { DEFAULT_TIMEOUT_MS, Executor, type Registry } from "./executor.js";
import { type NodeBatch, type Registration, RegistrationSchema } from "./gen/keelson/v1/worker_pb.js";
import { checkFunction } from "./generator.js";
import { CREDENTIAL_CODES } from "./invoker.js";
import { ConcurrencyLimiter } from "./limiter.js";
import { StartQueue } from "./start-queue.js";
import { getDefaults } from "./state.js";
import { RegistrationError, Stream } from "./stream.js";
import { ServedSubscriptions, type Subscription } from "./subscription.js";
import type { AnyWorkflow, Sink } from "./workflow.js";

const RECONNECT_DELAY_MS = 250;
/** setTimeout replaces a longer delay with 1 ms. */
const MAX_TIMER_MS = 2 ** 31 - 1;
const DEFAULT_DRAIN_TIMEOUT_MS = 10_000;
/** The node's own timeout for the answer to a ping. */
const MIN_PING_TIMEOUT_MS = 700;
/** The work of a worker whose machine fails waits for the ping timeout, and the cluster must recover within 30 s. */
const USUAL_MAX_PING_TIMEOUT_MS = 20_000;
/** The node refuses a longer one. */
const MAX_PING_TIMEOUT_MS = 60_000;
/** A stall that is at most this much shorter than the ping timeout may have ended its stream. */
const STALL_TOLERANCE_MS = 100;
/** After such a stall, the ping timeout is this multiple of it. */
const PING_TIMEOUT_FACTOR = 4;

/** What the next registration at a node reports about a stream. */
type StreamEnd = Pick<Registration, "retiredTaskCount" | "followsLinkFailure">;

export interface WorkerOptions extends ConnectionOptions {
  /** Unique among the running workers. The default is the host name with a random suffix. */
  name?: string;
  /** The tables to serve. The default is all that the credential allows. */
  tables?: string[];
  workflows?: AnyWorkflow[];
  sinks?: Record<string, Sink>;
  subscriptions?: Record<string, Subscription>;
  /** Aborting it drains the worker: running handlers and cancelled run functions finish, and `runWorker` returns. */
  signal?: AbortSignal;
  /** Handlers that still run this long after the drain began are fenced. The default is 10,000. */
  drainTimeoutMs?: number;
  /** Receives each change of a connection's error, and each gap of a subscription. The default writes to standard error. */
  onWarning?: (message: string) => void;
}

/** Runs workflow handlers and sinks until `options.signal` aborts. It rejects if the cluster refuses the worker. */
export async function runWorker(options: WorkerOptions): Promise<void> {
  await new Worker(options).run();
}

function checkWorkflow({
  name,
  createState,
  methods,
  replies = {},
  run,
  handlerTimeoutMs = 0,
  maxAttempts = 0,
  residentIds = [],
}: AnyWorkflow): void {
  checkString("name", name);
  getDefaults(createState);
  for (const [method, handler] of [...Object.entries({ ...methods, ...replies }), ["run", run]])
    checkFunction(`"${method}" of workflow "${name}"`, handler);
  for (const method of Object.keys(replies))
    if (Object.hasOwn(methods, method))
      throw new TypeError(`workflow "${name}" has "${method}" in methods and in replies`);
  checkInteger("handlerTimeoutMs", handlerTimeoutMs, 0n, 2n ** 32n - 1n);
  checkInteger("maxAttempts", maxAttempts, 0n, 2n ** 32n - 1n);
  for (const residentId of residentIds) checkString("residentIds", residentId);
}

/** Returns the ping timeout after a stall. It exceeds the usual maximum only if a handler that blocks for as long can commit. */
export function computePingTimeout(stallMs: number, { types, sinks, subscriptions }: Registration): number {
  const workTimeoutMs = Math.max(
    sinks.length + subscriptions.length > 0 ? DEFAULT_TIMEOUT_MS : 0,
    ...types.map(({ handlerTimeoutMs }) => handlerTimeoutMs || DEFAULT_TIMEOUT_MS),
  );
  const needsLonger = stallMs >= USUAL_MAX_PING_TIMEOUT_MS - STALL_TOLERANCE_MS && stallMs < workTimeoutMs;
  const limitMs = needsLonger ? Math.min(workTimeoutMs, MAX_PING_TIMEOUT_MS) : USUAL_MAX_PING_TIMEOUT_MS;
  return Math.min(Math.ceil(PING_TIMEOUT_FACTOR * stallMs), limitMs);
}

class Worker {
  readonly #registry: Registry;
  readonly #registration: Registration;
  readonly #refused = new AbortController();
  readonly #stopping: AbortSignal;
  /** The HTTP addresses of the assigned nodes. */
  #assigned = new Set<string>();
  /** The reconnection loop of each node that is assigned or has sent a connect request. */
  readonly #attachments = new Map<string, Promise<void>>();
  /** Every stream, by node address. `isOpen` is set once the node has answered. */
  readonly #streams = new Map<Stream, { address: string; isOpen: boolean }>();
  /** Each promise resolves when the cancelled run functions of a closed stream have returned. */
  readonly #cleanups = new Set<Promise<void>>();
  readonly #lastWarnings = new Map<string, string>();
  /** It grows after a stall has ended a stream. Otherwise a handler that blocks the event loop would never commit. */
  #pingTimeoutMs = MIN_PING_TIMEOUT_MS;

  constructor(private readonly options: WorkerOptions) {
    const { workflows = [], sinks = {}, subscriptions = {} } = options;
    this.#registry = {
      workflows: new Map(workflows.map((workflow) => [workflow.name, workflow])),
      sinks: new Map(Object.entries(sinks)),
      subscriptions: new Map(Object.entries(subscriptions)),
      servedSubscriptions: new ServedSubscriptions(),
      warn: options.onWarning ?? console.warn,
      limiter: new ConcurrencyLimiter(),
      queue: new StartQueue(() => {
        for (const stream of this.#streams.keys()) stream.renewGracePeriod(USUAL_MAX_PING_TIMEOUT_MS);
      }),
    };
    if (this.#registry.workflows.size < workflows.length) throw new TypeError("two workflows have the same name");
    for (const workflow of workflows) checkWorkflow(workflow);
    for (const [name, sink] of this.#registry.sinks) checkFunction(`sink "${name}"`, sink);
    for (const [name, { handleChanges, handleGap }] of Object.entries(subscriptions))
      for (const handler of [handleChanges, handleGap]) checkFunction(`a handler of subscription "${name}"`, handler);
    this.#registration = create(RegistrationSchema, {
      workerName: options.name ?? `${hostname()}-${randomUUID().slice(0, 8)}`,
      tables: options.tables,
      sinks: Object.keys(sinks),
      subscriptions: Object.keys(subscriptions),
      supportsConcurrencyLimits: true,
      types: workflows.map(({ name, methods, replies, handlerTimeoutMs, maxAttempts, run, residentIds }) => ({
        name,
        methods: Object.keys({ ...methods, ...replies }),
        handlerTimeoutMs,
        maxAttempts,
        resident: run !== undefined,
        residentIds,
        residentTable: options.tables?.[0],
      })),
    });
    this.#stopping = AbortSignal.any([this.#refused.signal, ...(options.signal ? [options.signal] : [])]);
  }

  async run(): Promise<void> {
    const endpoints = getEndpoints(this.options);
    /** The errors of consecutive discoveries. One node's refusal of the credential can come from its own faulty files. */
    let errors: unknown[] = [];
    for (let attempt = randomInt(endpoints.length); !this.#stopping.aborted; attempt++) {
      const isConnected = [...this.#streams.values()].some(({ isOpen }) => isOpen);
      const error = isConnected
        ? undefined
        : await this.#discoverNodes(endpoints[attempt % endpoints.length] as string);
      errors = error === undefined ? [] : [...errors, error].slice(-endpoints.length);
      const refusal = errors.find((failure) => CREDENTIAL_CODES.includes(ConnectError.from(failure).code));
      if (refusal && errors.length === endpoints.length) this.#refused.abort(refusal);
      await this.#waitBeforeReconnect();
    }
    for (const stream of this.#streams.keys()) stream.send({ drain: true });
    const timedOut = new AbortController();
    const deadline = once(timedOut.signal, "abort");
    const timeout = setTimeout(
      () => {
        timedOut.abort();
        for (const stream of this.#streams.keys()) stream.close();
      },
      this.#refused.signal.aborted
        ? 0
        : Math.min(this.options.drainTimeoutMs ?? DEFAULT_DRAIN_TIMEOUT_MS, MAX_TIMER_MS),
    );
    await Promise.all(this.#attachments.values());
    await Promise.race([Promise.all(this.#cleanups), deadline]);
    clearTimeout(timeout);
    this.#refused.signal.throwIfAborted();
  }

  async #waitBeforeReconnect(): Promise<void> {
    // The only rejection is the abort, which every caller checks next.
    await sleep(RECONNECT_DELAY_MS * (0.75 + Math.random() / 2), undefined, { signal: this.#stopping }).catch(() => {});
  }

  /** Returns the error of a failed discovery. */
  async #discoverNodes(endpoint: string): Promise<unknown> {
    try {
      for await (const batch of new Stream(endpoint, this.options, {
        ...this.#registration,
        discover: true,
      }).receiveBatches()) {
        if (!batch.assignment) continue;
        this.#applyTopology(batch);
        break;
      }
      return undefined;
    } catch (error) {
      this.#handleFailure(endpoint, error);
      return error;
    }
  }

  #applyTopology({ assignment, invitations }: NodeBatch): void {
    if (assignment) {
      const previous = this.#assigned;
      this.#assigned = new Set(assignment.nodes.map((node) => node.httpAddress));
      for (const [stream, { address }] of this.#streams) {
        if (previous.has(address) && !this.#assigned.has(address)) stream.send({ drain: true });
      }
    }
    for (const { httpAddress } of [...(assignment?.nodes ?? []), ...invitations]) {
      if (this.#attachments.has(httpAddress) || this.#stopping.aborted) continue;
      this.#attachments.set(httpAddress, this.#attachRepeatedly(httpAddress));
    }
  }

  async #attachRepeatedly(address: string): Promise<void> {
    let previous: StreamEnd = { retiredTaskCount: 0, followsLinkFailure: false };
    do {
      previous = await this.#serveStream(address, previous);
      await this.#waitBeforeReconnect();
    } while (this.#assigned.has(address) && !this.#stopping.aborted);
    this.#attachments.delete(address);
  }

  async #serveStream(address: string, previous: StreamEnd): Promise<StreamEnd> {
    const pingTimeoutMs = this.#pingTimeoutMs;
    const stream = new Stream(address, this.options, { ...this.#registration, ...previous, pingTimeoutMs });
    const executor = new Executor(stream, this.#registry);
    const status = { address, isOpen: false };
    this.#streams.set(stream, status);
    try {
      for await (const batch of stream.receiveBatches()) {
        status.isOpen = true;
        this.#lastWarnings.delete(address);
        executor.handleBatch(batch);
        this.#applyTopology(batch);
        if (batch.drained) break;
      }
    } catch (error) {
      this.#handleFailure(address, error);
    }
    this.#streams.delete(stream);
    const cleanup: Promise<void> = executor.waitForRunFunctions().finally(() => this.#cleanups.delete(cleanup));
    this.#cleanups.add(cleanup);
    const retiredTaskCount = executor.cancelAll();
    const hasStalled = stream.longestStallMs >= pingTimeoutMs - STALL_TOLERANCE_MS;
    if (hasStalled)
      this.#pingTimeoutMs = Math.max(
        this.#pingTimeoutMs,
        computePingTimeout(stream.longestStallMs, this.#registration),
      );
    return status.isOpen ? { retiredTaskCount, followsLinkFailure: !hasStalled } : previous;
  }

  #handleFailure(address: string, error: unknown): void {
    if (error instanceof RegistrationError) {
      this.#refused.abort(error);
      return;
    }
    const warning = `keelson worker: stream to ${address}: ${formatError(error)}`;
    if (this.#lastWarnings.get(address) !== warning && !this.#stopping.aborted)
      (this.options.onWarning ?? console.warn)(warning);
    this.#lastWarnings.set(address, warning);
  }
}
