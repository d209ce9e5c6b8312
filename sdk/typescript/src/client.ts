import { randomInt, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { durationFromMs } from "@bufbuild/protobuf/wkt";
import { type CallOptions, Code, ConnectError, createClient } from "@connectrpc/connect";
import { Connection, type ConnectionOptions, getEndpoints } from "./connection.js";
import { checkDelay, checkString, checkStrings, type Value } from "./encoding.js";
import { type Item, StoreService } from "./gen/keelson/v1/store_pb.js";
import {
  type DescribeResponse,
  WorkflowService,
  type WorkflowStatus,
  type WorkflowSummary,
} from "./gen/keelson/v1/workflow_pb.js";
import {
  type Condition,
  type ExpiryOptions,
  encodeCondition,
  encodeMutation,
  type Mutation,
  type ScanOptions,
  scanPages,
} from "./items.js";
import { decodeJson, encodeJson } from "./json.js";
import type { InputOf, MethodName, OutputOf, WorkflowReference } from "./workflow.js";

const DEFAULT_TIMEOUT_MS = 10_000;
const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 500;

/** Every error of a node has this header. */
const OUTCOME_HEADER = "keelson-outcome";
const TRANSIENT_CODES = [Code.Unavailable, Code.DeadlineExceeded, Code.Canceled];
/** A repetition would get the same refusal, from a node or from a proxy. */
const CREDENTIAL_CODES = [Code.Unauthenticated, Code.PermissionDenied];

export interface ClientOptions extends ConnectionOptions {
  /** The default is "default". */
  table?: string;
  /** The deadline of a call with all its retries. The default is 10,000. */
  timeoutMs?: number;
}

export interface RequestOptions {
  timeoutMs?: number;
  signal?: AbortSignal;
}

export interface WriteOptions extends RequestOptions {
  /** For 24 hours, a repetition with this ID returns the first result. The default is a random ID. */
  requestId?: string;
  conditions?: Condition[];
}

/** The call may or may not have been applied. Repeating it with `requestId` is safe. */
export class OutcomeUnknownError extends ConnectError {
  override name = "OutcomeUnknownError";

  constructor(
    readonly requestId: string,
    cause: ConnectError,
    code: Code = cause.code === Code.DeadlineExceeded ? Code.DeadlineExceeded : Code.Unavailable,
  ) {
    super(`the outcome of request ${requestId} is unknown: ${cause.rawMessage}`, code, undefined, undefined, cause);
  }

  /** ConnectError's own check accepts every ConnectError. */
  static override [Symbol.hasInstance](value: unknown): boolean {
    return Object.prototype.isPrototypeOf.call(OutcomeUnknownError.prototype, value as object);
  }
}

/** The code of an error from a proxy or from the transport says nothing about the request. */
function isOutcomeUnknown(error: ConnectError): boolean {
  return error.metadata.get(OUTCOME_HEADER) !== "not-applied" || TRANSIENT_CODES.includes(error.code);
}

/** A node has refused the delivery that it got, but a proxy may have made an earlier one that was applied. */
function isRefusedDelivery(error: ConnectError): boolean {
  return error.metadata.get(OUTCOME_HEADER) === "attempt-not-applied" && !TRANSIENT_CODES.includes(error.code);
}

function selectRequestId({ requestId }: { requestId?: string }): string {
  return checkString("requestId", requestId ?? "") || randomUUID();
}

function createStubs(connection: Connection) {
  return {
    connection,
    store: createClient(StoreService, connection.transport),
    workflows: createClient(WorkflowService, connection.transport),
  };
}

type Stubs = ReturnType<typeof createStubs>;

/** How a call that changes state is repeated. */
interface Deduplication {
  requestId: string;
  /** An error with this code is the logged result of requestId, whichever attempt produced it. */
  loggedCode?: Code;
}

/**
 * Reads and writes items and invokes workflows. It retries on the other endpoints until the deadline, and every
 * attempt of a call has the same request ID. A failure is a ConnectError.
 */
export class Client {
  readonly #stubs: Stubs[];
  readonly #table: string;
  readonly #timeoutMs: number;
  #preferredIndex: number;

  constructor(options: ClientOptions = {}) {
    this.#stubs = getEndpoints(options).map((endpoint) => createStubs(new Connection(endpoint, options)));
    this.#preferredIndex = randomInt(this.#stubs.length);
    this.#table = options.table ?? "";
    this.#timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
  }

  /** Returns undefined if the item is absent. */
  async get(partitionKey: string, sortKey: string, options: RequestOptions = {}): Promise<Item | undefined> {
    checkStrings({ partitionKey, sortKey });
    return (
      await this.#invoke(options, ({ store }, call) => store.get({ table: this.#table, partitionKey, sortKey }, call))
    ).item;
  }

  /** Yields items in sort key order. Each page of 1,000 items is one snapshot. */
  scan(partitionKey: string, options: ScanOptions & RequestOptions = {}): AsyncGenerator<Item> {
    checkStrings({ partitionKey });
    return scanPages(options, (page) =>
      this.#invoke(options, ({ store }, call) => store.scan({ ...page, table: this.#table, partitionKey }, call)),
    );
  }

  /**
   * Yields the items of one of segmentCount disjoint segments of the table, by default of the whole table. An item that
   * exists throughout the scan appears exactly once.
   */
  async *scanTable({
    segment,
    segmentCount,
    ...options
  }: { segment?: number; segmentCount?: number } & RequestOptions = {}): AsyncGenerator<
    Item & { partitionKey: string }
  > {
    let pageToken = "";
    do {
      const page = await this.#invoke(options, ({ store }, call) =>
        store.scanTable({ table: this.#table, segment, segmentCount, pageToken }, call),
      );
      for (const { partitionKey, items } of page.groups) for (const item of items) yield { ...item, partitionKey };
      pageToken = page.nextPageToken;
    } while (pageToken);
  }

  /** Applies mutations atomically and in order if every condition holds. */
  async write(
    partitionKey: string,
    mutations: Mutation[],
    options: WriteOptions = {},
  ): Promise<{ version: bigint; counters: bigint[] }> {
    const requestId = selectRequestId(options);
    const request = {
      table: this.#table,
      ...checkStrings({ partitionKey }),
      requestId,
      conditions: options.conditions?.map(encodeCondition),
      mutations: mutations.map(encodeMutation),
    };
    return this.#invoke(options, ({ store }, call) => store.write(request, call), {
      requestId,
      loggedCode: Code.FailedPrecondition,
    });
  }

  /** Returns the item's new version. */
  async put(
    partitionKey: string,
    sortKey: string,
    value: Value,
    { ttlMs, expireTime, ...options }: WriteOptions & ExpiryOptions = {},
  ): Promise<bigint> {
    return (await this.write(partitionKey, [{ put: sortKey, value, ttlMs, expireTime }], options)).version;
  }

  async delete(partitionKey: string, sortKey: string, options?: WriteOptions): Promise<void> {
    await this.write(partitionKey, [{ delete: sortKey }], options);
  }

  /** Returns the counter's new value. */
  async increment(
    partitionKey: string,
    sortKey: string,
    delta: bigint | number = 1,
    { ttlMs, ...options }: WriteOptions & { ttlMs?: number } = {},
  ): Promise<bigint> {
    return (await this.write(partitionKey, [{ increment: sortKey, delta, ttlMs }], options)).counters[0] as bigint;
  }

  /**
   * Erases the items, the workflows and the stored replies of a partition key. A repeated request ID still does not
   * execute again; if its reply is erased, the error has Code.AlreadyExists.
   */
  async purge(
    partitionKey: string,
    options: Omit<WriteOptions, "conditions"> = {},
  ): Promise<{ workflowCount: number; undeliveredEffectCount: bigint }> {
    const requestId = selectRequestId(options);
    const request = { table: this.#table, ...checkStrings({ partitionKey }), requestId };
    return this.#invoke(options, ({ store }, call) => store.purge(request, call), { requestId });
  }

  /** Runs one step and returns its output after the step has committed. */
  async call<W extends WorkflowReference, M extends MethodName<W>>(
    workflow: W,
    id: string,
    method: M,
    input: InputOf<W, M>,
    options: Omit<WriteOptions, "conditions"> = {},
  ): Promise<OutputOf<W, M>> {
    const requestId = selectRequestId(options);
    const request = {
      table: this.#table,
      ...checkStrings({ type: workflow.name, id, method }),
      input: encodeJson("input", input),
      requestId,
    };
    return decodeJson(
      "the output of the committed step",
      (await this.#invoke(options, ({ workflows }, call) => workflows.call(request, call), { requestId })).output,
    );
  }

  /** Returns once the message is stored in the workflow's inbox. */
  async send<W extends WorkflowReference, M extends MethodName<W>>(
    workflow: W,
    id: string,
    method: M,
    input: InputOf<W, M>,
    options: Omit<WriteOptions, "conditions"> & { delayMs?: number } = {},
  ): Promise<void> {
    const requestId = selectRequestId(options);
    const request = {
      table: this.#table,
      ...checkStrings({ type: workflow.name, id, method }),
      input: encodeJson("input", input),
      requestId,
      delay: durationFromMs(checkDelay(options.delayMs ?? 0)),
    };
    await this.#invoke(options, ({ workflows }, call) => workflows.send(request, call), { requestId });
  }

  async describeWorkflow(type: string, id: string, options: RequestOptions = {}): Promise<DescribeResponse> {
    checkStrings({ type, id });
    return this.#invoke(options, ({ workflows }, call) => workflows.describe({ table: this.#table, type, id }, call));
  }

  async *listWorkflows({
    type,
    status,
    ...options
  }: { type?: string; status?: WorkflowStatus } & RequestOptions = {}): AsyncGenerator<WorkflowSummary> {
    let pageToken = "";
    do {
      const page = await this.#invoke(options, ({ workflows }, call) =>
        workflows.list({ table: this.#table, type, status, pageToken }, call),
      );
      yield* page.workflows;
      pageToken = page.nextPageToken;
    } while (pageToken);
  }

  /** Resumes a parked workflow. */
  async retryWorkflow(
    type: string,
    id: string,
    { skipMessage, ...options }: { skipMessage?: boolean } & Omit<WriteOptions, "conditions"> = {},
  ): Promise<void> {
    const request = {
      table: this.#table,
      ...checkStrings({ type, id }),
      skipMessage,
      requestId: selectRequestId(options),
    };
    await this.#invokeOnce(options, request.requestId, ({ workflows }, call) => workflows.retry(request, call));
  }

  /** Deletes up to 100 dead letters that describeWorkflow has listed. */
  async deleteDeadLetters(
    type: string,
    id: string,
    deadLetterIds: string[],
    options: Omit<WriteOptions, "conditions"> = {},
  ): Promise<void> {
    const requestId = selectRequestId(options);
    const request = { table: this.#table, ...checkStrings({ type, id }), deadLetterIds, requestId };
    await this.#invokeOnce(options, requestId, ({ workflows }, call) => workflows.deleteDeadLetters(request, call));
  }

  /** Ends a workflow, discards its timers and turns its pending messages into dead letters. */
  async cancelWorkflow(
    type: string,
    id: string,
    { deleteState, ...options }: { deleteState?: boolean } & Omit<WriteOptions, "conditions"> = {},
  ): Promise<void> {
    const request = {
      table: this.#table,
      ...checkStrings({ type, id }),
      delete: deleteState,
      requestId: selectRequestId(options),
    };
    await this.#invokeOnce(options, request.requestId, ({ workflows }, call) => workflows.cancel(request, call));
  }

  close(): void {
    for (const { connection } of this.#stubs) connection.close();
  }

  #getPreferredStubs(): Stubs {
    return this.#stubs[this.#preferredIndex] as Stubs;
  }

  /** Makes one attempt, because a node of release 0.1.0 ignores the request ID of an operator's change. */
  async #invokeOnce(
    { timeoutMs = this.#timeoutMs, signal }: RequestOptions,
    requestId: string,
    attempt: (stubs: Stubs, options: CallOptions) => Promise<unknown>,
  ): Promise<void> {
    try {
      await attempt(this.#getPreferredStubs(), { signal, timeoutMs });
    } catch (thrown) {
      const error = ConnectError.from(thrown);
      if (isRefusedDelivery(error)) throw new OutcomeUnknownError(requestId, error, error.code);
      throw isOutcomeUnknown(error) ? new OutcomeUnknownError(requestId, error) : error;
    }
  }

  async #invoke<T>(
    { timeoutMs = this.#timeoutMs, signal }: RequestOptions,
    attempt: (stubs: Stubs, options: CallOptions) => Promise<T>,
    deduplication?: Deduplication,
  ): Promise<T> {
    const deadline = performance.now() + timeoutMs;
    let anyOutcomeUnknown = false;
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      const stubs = this.#getPreferredStubs();
      try {
        return await attempt(stubs, { signal, timeoutMs: Math.max(Math.ceil(deadline - performance.now()), 1) });
      } catch (thrown) {
        const error = ConnectError.from(thrown);
        const isFromNode = error.metadata.has(OUTCOME_HEADER);
        const isTransient = isFromNode ? TRANSIENT_CODES.includes(error.code) : !CREDENTIAL_CODES.includes(error.code);
        if (!anyOutcomeUnknown && isRefusedDelivery(error))
          throw deduplication ? new OutcomeUnknownError(deduplication.requestId, error, error.code) : error;
        anyOutcomeUnknown ||= isOutcomeUnknown(error);
        if (isTransient && stubs === this.#getPreferredStubs())
          this.#preferredIndex = (this.#preferredIndex + 1) % this.#stubs.length;
        const isRetryable = isTransient || (anyOutcomeUnknown && error.code === Code.ResourceExhausted);
        if (isRetryable && !signal?.aborted && performance.now() + backoffMs < deadline) {
          await sleep(backoffMs * (0.5 + Math.random() / 2));
          continue;
        }
        // "Not applied" describes only the last attempt: an earlier one may have been applied.
        const isLoggedResult = isFromNode && [deduplication?.loggedCode, Code.AlreadyExists].includes(error.code);
        throw deduplication && anyOutcomeUnknown && !isLoggedResult
          ? new OutcomeUnknownError(deduplication.requestId, error)
          : error;
      }
    }
  }
}
