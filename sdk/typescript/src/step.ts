import { create, type MessageInitShape } from "@bufbuild/protobuf";
import {
  checkDelay,
  checkMetadata,
  checkString,
  checkStrings,
  MAX_DELAY_MS,
  type Metadata,
  type Value,
} from "./encoding.js";
import type { Item } from "./gen/keelson/v1/store_pb.js";
import {
  Disposition,
  EffectSchema,
  type ItemReadResult,
  type ItemReadSchema,
  type Task,
  type TaskResult,
  TaskResultSchema,
  TimerChangeSchema,
} from "./gen/keelson/v1/worker_pb.js";
import { type ExpiryOptions, encodeCondition, encodeMutation, type ScanOptions, scanPages } from "./items.js";
import { encodeJson } from "./json.js";
import { encodeReplyTarget, type ReplyOptions } from "./request.js";
import { StoredState } from "./state.js";
import type { InputOf, MethodName, WorkflowReference } from "./workflow.js";

export type ItemReader = (
  read: Pick<MessageInitShape<typeof ItemReadSchema>, "get" | "scan">,
) => Promise<ItemReadResult>;

/** One step of a workflow. Its state, item writes, timers and effects commit as one log entry, or not at all. */
export class Step<State> {
  /** Change it in place, or assign it. */
  state: State;
  readonly #task: Task;
  readonly #result: TaskResult;
  readonly #readItems: ItemReader;
  #hasEnded = false;

  private constructor(
    task: Task,
    state: State,
    readItems: ItemReader,
    /** Aborts when the node will reject this step. */
    readonly signal: AbortSignal,
  ) {
    this.state = state;
    this.#task = task;
    this.#result = create(TaskResultSchema, { id: task.id });
    this.#readItems = readItems;
  }

  /** Runs handler for task and returns what the node has to commit. */
  static async execute<State>(
    task: Task,
    createState: () => State,
    readItems: ItemReader,
    signal: AbortSignal,
    handler: (step: Step<State>) => unknown,
  ): Promise<TaskResult> {
    const stored = new StoredState(task.state, createState);
    const step = new Step(task, stored.value, readItems, signal);
    const result = step.#result;
    try {
      result.output = encodeJson("output", await handler(step));
    } finally {
      step.#hasEnded = true;
    }
    const changeCount = result.mutations.length + result.timers.length + result.effects.length;
    result.state = stored.encodeChange(step.state, changeCount > 0 || result.disposition === Disposition.COMPLETE);
    if (!result.state && stored.hasAssignedDefault(step.state))
      result.stateWithDefaults = stored.encodeChange(step.state, true) ?? new Uint8Array();
    return result;
  }

  /** A change after the handler has returned, as after a missing await, would never commit. */
  get #openResult(): TaskResult {
    if (this.#hasEnded)
      throw new Error(`the step of workflow "${this.id}" has ended; await all work before the handler returns`);
    return this.#result;
  }

  get id(): string {
    return this.#task.workflowId;
  }

  get activationNumber(): bigint {
    return this.#task.activationNumber;
  }

  /** The number of earlier steps that changed something. */
  get stepCount(): bigint {
    return this.#task.stepCount;
  }

  /** The number of consecutive failed attempts before this one. */
  get failureCount(): number {
    return this.#task.failureCount;
  }

  /** The cluster's time, which timers use. It moves back if wrong clocks are corrected. */
  get time(): Date {
    return new Date(Number(this.#task.time / 1000n));
  }

  /** That of the step's call, message or timer. */
  get metadata(): Readonly<Metadata> {
    return this.#task.metadata;
  }

  /** Sets the metadata of all timers, messages and effects of the step, which is otherwise `metadata`. */
  setMetadata(metadata: Metadata): void {
    Object.assign(this.#openResult, { replacesMetadata: true, metadata: checkMetadata(metadata) });
  }

  /** Reads an item whose partition key is the workflow ID. It does not show this step's own writes. */
  async getItem(sortKey: string): Promise<Item | undefined> {
    return (await this.#readItems({ get: checkStrings({ sortKey }) })).get?.item;
  }

  /** Reads the items whose partition key is the workflow ID. It does not show this step's own writes. */
  scanItems(options: ScanOptions = {}): AsyncGenerator<Item> {
    return scanPages(options, async (scan) => (await this.#readItems({ scan })).scan);
  }

  putItem(sortKey: string, value: Value, { ttlMs, expireTime }: ExpiryOptions = {}): void {
    if (ttlMs !== undefined || expireTime !== undefined) this.#checkExpirySupport();
    this.#openResult.mutations.push(encodeMutation({ put: sortKey, value, ttlMs, expireTime }));
  }

  deleteItem(sortKey: string): void {
    this.#openResult.mutations.push(encodeMutation({ delete: sortKey }));
  }

  incrementItem(sortKey: string, delta: bigint | number = 1, { ttlMs }: { ttlMs?: number } = {}): void {
    if (ttlMs !== undefined) this.#checkExpirySupport();
    this.#openResult.mutations.push(encodeMutation({ increment: sortKey, delta, ttlMs }));
  }

  #checkExpirySupport(): void {
    if (!this.#task.acceptsExpiry)
      throw new Error("an expiry time needs cluster version 3; run `keelson cluster finalize-upgrade`");
  }

  /** Commits the step only if the item has version. Version 0 requires it to be absent. */
  requireVersion(sortKey: string, version: bigint): void {
    this.#openResult.conditions.push(encodeCondition({ sortKey, version }));
  }

  /**
   * Delivers payload to a sink after the step has committed. All effects of this workflow for the sink with one
   * businessKey, such as an invoice number, get one idempotency key, also if their calls or payloads differ.
   */
  emit(sink: string, payload: unknown, { businessKey }: { businessKey?: string } = {}): void {
    if (!checkString("sink", sink)) throw new TypeError("sink is empty");
    if (businessKey !== undefined) {
      if (!checkString("businessKey", businessKey)) throw new TypeError("businessKey is empty");
      if (!this.#task.acceptsBusinessKeys)
        throw new Error("a business key needs cluster version 2; run `keelson cluster finalize-upgrade`");
    }
    this.#openResult.effects.push(create(EffectSchema, { sink, businessKey, payload: encodeJson("payload", payload) }));
  }

  /** Sends a message to a workflow in the same table, exactly once and in order. */
  send<W extends WorkflowReference, M extends MethodName<W>>(
    workflow: W,
    id: string,
    method: M,
    input: InputOf<W, M>,
    { delayMs = 0 } = {},
  ): void {
    this.#openResult.effects.push(
      create(EffectSchema, {
        ...checkStrings({ workflowType: workflow.name, workflowId: id, method }),
        payload: encodeJson("input", input),
        delayMs: BigInt(checkDelay(delayMs)),
      }),
    );
  }

  /** Asks a sink. The attempts have one idempotency key, and wait for no other request. Exactly one reply step follows. */
  requestSink(sink: string, payload: unknown, options: ReplyOptions & { businessKey?: string }): void {
    this.#makeRequest(options, () => this.emit(sink, payload, options));
  }

  /** Is `send` with exactly one reply step, for the handler's output or error. Like a call, it is not retried after an error. */
  requestWorkflow<W extends WorkflowReference, M extends MethodName<W>>(
    workflow: W,
    id: string,
    method: M,
    input: InputOf<W, M>,
    options: ReplyOptions,
  ): void {
    this.#makeRequest(options, () => this.send(workflow, id, method, input));
  }

  #makeRequest(options: ReplyOptions, addEffect: () => void): void {
    if (!this.#task.acceptsRequests)
      throw new Error("a request needs cluster version 5; run `keelson cluster finalize-upgrade`");
    const replyTarget = encodeReplyTarget(options);
    addEffect();
    for (const effect of this.#openResult.effects.slice(-1)) effect.replyTarget = replyTarget;
  }

  /** Sets or moves the timer with a name. It invokes method at a time, or after a delay in milliseconds. */
  setTimer(name: string, due: Date | number, method: string, input?: unknown): void {
    checkStrings({ name, method });
    const delayMs = due instanceof Date ? due.getTime() - this.time.getTime() : due;
    if (!(typeof delayMs === "number" && Math.abs(delayMs) <= MAX_DELAY_MS))
      throw new RangeError(`timer "${name}" has the due time ${due}; the limit is 100 years from the step's time`);
    const dueTime =
      due instanceof Date ? BigInt(due.getTime()) * 1000n : this.#task.time + BigInt(Math.ceil(due * 1000));
    const relative = !(due instanceof Date);
    this.#openResult.timers.push(
      create(TimerChangeSchema, { name, dueTime, relative, method, input: encodeJson("input", input) }),
    );
  }

  cancelTimer(name: string): void {
    this.#openResult.timers.push(create(TimerChangeSchema, { name: checkString("name", name), cancel: true }));
  }

  /** Keeps the state, discards the timers, turns pending messages into dead letters, and refuses later changes. */
  completeWorkflow(): void {
    this.#openResult.disposition = Disposition.COMPLETE;
  }

  /** Deletes the state and the timers. A later message creates the workflow again. */
  deleteWorkflow(): void {
    this.#openResult.disposition = Disposition.DELETE;
  }
}
