import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { decodeJson, encodeJson, type Value } from "./encoding.js";
import { ConditionSchema, type Item } from "./gen/keelson/v1/store_pb.js";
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
import { encodeMutation, type ScanOptions, scanPages } from "./items.js";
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

  private constructor(
    task: Task,
    createState: () => State,
    readItems: ItemReader,
    /** Aborts when the node will reject this step. */
    readonly signal: AbortSignal,
  ) {
    this.state = task.state.length > 0 ? decodeJson(task.state) : createState();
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
    const step = new Step(task, createState, readItems, signal);
    const stateBefore = encodeJson(step.state);
    step.#result.output = encodeJson(await handler(step));
    const stateAfter = encodeJson(step.state);
    if (Buffer.compare(stateBefore, stateAfter) !== 0) step.#result.state = stateAfter;
    return step.#result;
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

  /** The partition time, which never decreases. */
  get time(): Date {
    return new Date(Number(this.#task.time / 1000n));
  }

  /** Reads an item whose partition key is the workflow ID. It does not show this step's own writes. */
  async getItem(sortKey: string): Promise<Item | undefined> {
    return (await this.#readItems({ get: { sortKey } })).get?.item;
  }

  /** Reads the items whose partition key is the workflow ID. It does not show this step's own writes. */
  scanItems(options: ScanOptions = {}): AsyncGenerator<Item> {
    return scanPages(options, async (scan) => (await this.#readItems({ scan })).scan);
  }

  putItem(sortKey: string, value: Value): void {
    this.#result.mutations.push(encodeMutation({ put: sortKey, value }));
  }

  deleteItem(sortKey: string): void {
    this.#result.mutations.push(encodeMutation({ delete: sortKey }));
  }

  incrementItem(sortKey: string, delta: bigint | number = 1): void {
    this.#result.mutations.push(encodeMutation({ increment: sortKey, delta }));
  }

  /** Commits the step only if the item has version. Version 0 requires it to be absent. */
  requireVersion(sortKey: string, version: bigint): void {
    this.#result.conditions.push(create(ConditionSchema, { sortKey, version }));
  }

  /** Delivers payload to a sink after the step has committed. */
  emit(sink: string, payload: unknown): void {
    if (!sink) throw new TypeError("sink is empty");
    this.#result.effects.push(create(EffectSchema, { sink, payload: encodeJson(payload) }));
  }

  /** Sends a message to a workflow in the same table, exactly once and in order. */
  send<W extends WorkflowReference, M extends MethodName<W>>(
    workflow: W,
    id: string,
    method: M,
    input: InputOf<W, M>,
    { delayMs = 0 } = {},
  ): void {
    if (!(delayMs >= 0 && delayMs <= Number.MAX_SAFE_INTEGER))
      throw new RangeError(`delayMs ${delayMs} is negative or too large`);
    this.#result.effects.push(
      create(EffectSchema, {
        workflowType: workflow.name,
        workflowId: id,
        method,
        payload: encodeJson(input),
        delayMs: BigInt(Math.ceil(delayMs)),
      }),
    );
  }

  /** Sets or moves the timer with a name. It invokes method at a time, or after a delay in milliseconds. */
  setTimer(name: string, due: Date | number, method: string, input?: unknown): void {
    const dueTime =
      due instanceof Date ? BigInt(due.getTime()) * 1000n : this.#task.time + BigInt(Math.ceil(due * 1000));
    this.#result.timers.push(create(TimerChangeSchema, { name, dueTime, method, input: encodeJson(input) }));
  }

  cancelTimer(name: string): void {
    this.#result.timers.push(create(TimerChangeSchema, { name, cancel: true }));
  }

  /** Keeps the state, discards the timers and the inbox, and refuses later changes. */
  completeWorkflow(): void {
    this.#result.disposition = Disposition.COMPLETE;
  }

  /** Deletes the state and the timers. A later message creates the workflow again. */
  deleteWorkflow(): void {
    this.#result.disposition = Disposition.DELETE;
  }
}
