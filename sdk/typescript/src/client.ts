import { randomUUID } from "node:crypto";
import { durationFromMs } from "@bufbuild/protobuf/wkt";
import { Code, ConnectError } from "@connectrpc/connect";
import { Batcher } from "./batcher.js";
import { Connection, type ConnectionOptions, getEndpoints } from "./connection.js";
import {
  checkDelay,
  checkMetadata,
  checkString,
  checkStrings,
  formatError,
  type Metadata,
  type Value,
} from "./encoding.js";
import { type Item, StoreService } from "./gen/keelson/v1/store_pb.js";
import {
  type DescribeResponse,
  type HistoryStep,
  WorkflowService,
  type WorkflowStatus,
  type WorkflowSummary,
} from "./gen/keelson/v1/workflow_pb.js";
import { Invoker, OutcomeUnknownError, type RequestOptions } from "./invoker.js";
import {
  type Condition,
  type ExpiryOptions,
  encodeCondition,
  encodeMutation,
  hasExpiry,
  type Mutation,
  type ScanOptions,
  scanPages,
} from "./items.js";
import { decodeJson, encodeJson } from "./json.js";
import { prepareStrictWrite } from "./strict-write.js";
import { createStrictStub, createStub } from "./stub.js";
import type { InputOf, MethodName, OutputOf, WorkflowReference } from "./workflow.js";

const MAX_WRITE_LIST_LENGTH = 1000;
const DEFAULT_TIMEOUT_MS = 10_000;

export interface ClientOptions extends ConnectionOptions {
  /** The default is "default". */
  table?: string;
  /** The deadline of a call with all its retries. The default is 10,000. */
  timeoutMs?: number;
}

export interface WriteOptions extends RequestOptions {
  /** For 24 hours, a repetition with this ID returns the first result. The default is a random ID. */
  requestId?: string;
  conditions?: Condition[];
}

export interface MessageOptions extends Omit<WriteOptions, "conditions"> {
  /** The handler receives it, and so do the timers, messages and effects of its step. A repetition may have another. */
  metadata?: Metadata;
}

export interface WorkflowCallOptions extends MessageOptions {
  /** The call stores nothing, and fails with Code.InvalidArgument if its step changes anything. It excludes requestId. */
  readOnly?: boolean;
  /** The call fails with Code.NotFound if the workflow does not exist. */
  requireExisting?: boolean;
}

function selectRequestId({ requestId }: { requestId?: string }): string {
  return checkString("requestId", requestId ?? "") || randomUUID();
}

function createStubs(connection: Connection) {
  const batcher = new Batcher(connection);
  return {
    connection,
    window: connection.window,
    store: createStub(StoreService, batcher),
    workflows: createStub(WorkflowService, batcher),
    strictWorkflows: createStrictStub(WorkflowService, connection),
  };
}

type Stubs = ReturnType<typeof createStubs>;

/**
 * Reads and writes items and invokes workflows. It retries on the other endpoints until the deadline, and every
 * attempt of a call has the same request ID. A failure is a ConnectError.
 */
export class Client {
  readonly #invoker: Invoker<Stubs>;
  readonly #table: string;
  /** A call with requireExisting has succeeded, which takes a cluster version at which no node can ignore that field. */
  #acceptsRequireExisting = false;

  constructor(options: ClientOptions = {}) {
    const stubs = getEndpoints(options).map((endpoint) => createStubs(new Connection(endpoint, options)));
    this.#invoker = new Invoker(stubs, options.timeoutMs ?? DEFAULT_TIMEOUT_MS, ({ store }, call) =>
      store.get({ table: this.#table, partitionKey: "keelson.probe" }, call),
    );
    this.#table = options.table ?? "";
  }

  /** Returns undefined if the item is absent. */
  async get(partitionKey: string, sortKey: string, options: RequestOptions = {}): Promise<Item | undefined> {
    checkStrings({ partitionKey, sortKey });
    return (
      await this.#invoker.invokeMethod(options, ({ store }, call) =>
        store.get({ table: this.#table, partitionKey, sortKey }, call),
      )
    ).item;
  }

  /** Yields items in sort key order. Each page of 1,000 items is one snapshot. */
  scan(partitionKey: string, options: ScanOptions & RequestOptions = {}): AsyncGenerator<Item> {
    checkStrings({ partitionKey });
    return scanPages(options, (page) =>
      this.#invoker.invokeMethod(options, ({ store }, call) =>
        store.scan({ ...page, table: this.#table, partitionKey }, call),
      ),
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
      const page = await this.#invoker.invokeMethod(options, ({ store }, call) =>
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
    // A node refuses a far larger write before it decodes it, and then reports only the outcome of that attempt.
    if (Math.max(mutations.length, options.conditions?.length ?? 0) > MAX_WRITE_LIST_LENGTH) {
      const counts = `${mutations.length} mutations and ${options.conditions?.length ?? 0} conditions`;
      throw new ConnectError(
        `the write has ${counts}; the limit is ${MAX_WRITE_LIST_LENGTH} of each`,
        Code.InvalidArgument,
      );
    }
    const requestId = selectRequestId(options);
    const request = {
      table: this.#table,
      ...checkStrings({ partitionKey }),
      requestId,
      conditions: options.conditions?.map(encodeCondition),
      mutations: mutations.map(encodeMutation),
    };
    if (!request.mutations.some(hasExpiry))
      return this.#invoker.invokeMethod(options, ({ store }, call) => store.write(request, call), requestId);
    const sendWrite = prepareStrictWrite(request);
    return this.#invoker.invokeMethod(options, sendWrite, requestId);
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
    return this.#invoker.invokeMethod(options, ({ store }, call) => store.purge(request, call), requestId);
  }

  /** Runs one step and returns its output after the step has committed. */
  async call<W extends WorkflowReference, M extends MethodName<W>>(
    workflow: W,
    id: string,
    method: M,
    input: InputOf<W, M>,
    options: WorkflowCallOptions = {},
  ): Promise<OutputOf<W, M>> {
    const { readOnly, requireExisting } = options;
    if (readOnly && options.requestId) throw new TypeError("readOnly and requestId exclude each other");
    const requestId = readOnly ? undefined : selectRequestId(options);
    const request = {
      table: this.#table,
      ...checkStrings({ type: workflow.name, id, method }),
      input: encodeJson("input", input),
      requestId,
      readOnly,
      requireExisting,
      metadata: checkMetadata(options.metadata),
    };
    const stubName = requireExisting && !this.#acceptsRequireExisting ? "strictWorkflows" : "workflows";
    const { output } = await this.#invoker.invokeMethod(
      options,
      (stubs, call) => stubs[stubName].call(request, call),
      requestId,
      readOnly
        ? ({ store }, call) => store.get({ table: this.#table, partitionKey: id, sortKey: "keelson.probe" }, call)
        : undefined,
    );
    if (requireExisting) this.#acceptsRequireExisting = true;
    try {
      return decodeJson("the output", output);
    } catch (cause) {
      if (requestId === undefined) throw ConnectError.from(cause, Code.Internal);
      const message = `the step has committed, but its output cannot be decoded: ${formatError(cause)}`;
      throw new OutcomeUnknownError(requestId, new ConnectError(message, Code.AlreadyExists, {}, [], cause));
    }
  }

  /** Returns once the message is stored in the workflow's inbox. */
  async send<W extends WorkflowReference, M extends MethodName<W>>(
    workflow: W,
    id: string,
    method: M,
    input: InputOf<W, M>,
    options: MessageOptions & { delayMs?: number } = {},
  ): Promise<void> {
    const requestId = selectRequestId(options);
    const request = {
      table: this.#table,
      ...checkStrings({ type: workflow.name, id, method }),
      input: encodeJson("input", input),
      requestId,
      delay: durationFromMs(checkDelay(options.delayMs ?? 0)),
      metadata: checkMetadata(options.metadata),
    };
    await this.#invoker.invokeMethod(options, ({ workflows }, call) => workflows.send(request, call), requestId);
  }

  async describeWorkflow(type: string, id: string, options: RequestOptions = {}): Promise<DescribeResponse> {
    checkStrings({ type, id });
    return this.#invoker.invokeMethod(options, ({ workflows }, call) =>
      workflows.describe({ table: this.#table, type, id }, call),
    );
  }

  async *listWorkflows({
    type,
    status,
    ...options
  }: { type?: string; status?: WorkflowStatus } & RequestOptions = {}): AsyncGenerator<WorkflowSummary> {
    let pageToken = "";
    do {
      const page = await this.#invoker.invokeMethod(options, ({ workflows }, call) =>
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
    await this.#invoker.invokeMethod(
      options,
      ({ strictWorkflows }, call) => strictWorkflows.retry(request, call),
      request.requestId,
    );
  }

  /** Yields the steps of a workflow within the table's history retention, oldest first unless reverse is set. */
  async *getWorkflowHistory(
    type: string,
    id: string,
    { reverse = false, ...options }: { reverse?: boolean } & RequestOptions = {},
  ): AsyncGenerator<HistoryStep> {
    const request = { table: this.#table, ...checkStrings({ type, id }), reverse, pageToken: "" };
    do {
      const page = await this.#invoker.invokeMethod(options, ({ workflows }, call) =>
        workflows.getHistory(request, call),
      );
      yield* page.steps;
      request.pageToken = page.nextPageToken;
    } while (request.pageToken);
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
    await this.#invoker.invokeMethod(
      options,
      ({ strictWorkflows }, call) => strictWorkflows.deleteDeadLetters(request, call),
      requestId,
    );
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
    await this.#invoker.invokeMethod(
      options,
      ({ strictWorkflows }, call) => strictWorkflows.cancel(request, call),
      request.requestId,
    );
  }

  close(): void {
    for (const { connection } of this.#invoker.endpoints) connection.close();
  }
}
