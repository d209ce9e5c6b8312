import { create, toBinary } from "@bufbuild/protobuf";
import { readClockUs } from "./clock.js";
import { formatError } from "./encoding.js";
import {
  type Delivery,
  DeliveryResultSchema,
  type ItemReadResult,
  ItemReadSchema,
  type NodeBatch,
  type StepOutcome,
  type Task,
  TaskKind,
  type TaskResult,
  TaskResultSchema,
} from "./gen/keelson/v1/worker_pb.js";
import { checkResult } from "./generator.js";
import { decodeInput, decodeJson } from "./json.js";
import type { ConcurrencyLimiter } from "./limiter.js";
import { decodeReply, encodeOutput, getReplyHandler, PermanentError } from "./request.js";
import type { StartQueue } from "./start-queue.js";
import { type ItemReader, Step } from "./step.js";
import type { Stream } from "./stream.js";
import { convertChange, REPLACEMENT_GAP, type ServedSubscriptions, type Subscription } from "./subscription.js";
import { callWatchingSignal } from "./watched-signal.js";
import type { AnyWorkflow, Resident, Sink } from "./workflow.js";

/** The node checks the exact limits of a step. A result or a read above these would instead close the whole stream. */
const MAX_RESULT_BYTES = (8 << 20) - 1024;
const MAX_RESULT_CHANGE_COUNT = 100_000;
/** After this time a delivery starts no further effect. The node stores the progress and sends the rest again. */
const DELIVERY_REPORT_INTERVAL_MS = 1000;
/** The node cancels a delivery after this time, and a step whose workflow has no handlerTimeoutMs. */
export const DEFAULT_TIMEOUT_MS = 30_000;
/** The time for which a run function or a delivery counts against the limit that it shares with steps. */
const EARLY_LOSS_WINDOW_MS = 2000;

/** The activation has ended. A step that was in progress may or may not have committed. */
export class FencedError extends Error {
  override name = "FencedError";
}

export interface Registry {
  workflows: Map<string, AnyWorkflow>;
  sinks: Map<string, Sink>;
  subscriptions?: Map<string, Subscription>;
  servedSubscriptions?: ServedSubscriptions;
  warn?: (message: string) => void;
  limiter: ConcurrencyLimiter;
  queue: StartQueue;
}

class MissedDeadlineError extends Error {}

function hasDeadlinePassed({ requestDeadlineUs }: Task | Delivery): boolean {
  return requestDeadlineUs !== 0n && readClockUs() >= requestDeadlineUs;
}

/** Directly precedes the user's code, and throws if the node no longer permits that to start. */
function checkStart(work: Task | Delivery, signal: AbortSignal): void {
  signal.throwIfAborted();
  if (hasDeadlinePassed(work)) throw new MissedDeadlineError("the deadline for the handler's start has passed");
}

/** Returns the time of performance.now from which the sink of a delivery that has just arrived must not be called. */
function computeDeadline({ requestTimeoutMs, requestDeadlineUs }: Delivery): number {
  return Math.min(
    requestTimeoutMs > 0n ? performance.now() + Number(requestTimeoutMs) : Number.POSITIVE_INFINITY,
    requestDeadlineUs !== 0n
      ? performance.now() + (Number(requestDeadlineUs) - readClockUs()) / 1000
      : Number.POSITIVE_INFINITY,
  );
}

/** Runs the tasks and deliveries of one stream. */
export class Executor {
  readonly #running = new Map<bigint, AbortController>();
  readonly #awaitedAnswers = new Map<bigint, (answer: ItemReadResult | StepOutcome) => void>();
  readonly #residentSteps = new Map<bigint, (step: Step<unknown>) => unknown>();
  /** The run functions that have not returned. */
  readonly #runs = new Set<Promise<unknown>>();
  #lastRequestId = 0n;

  constructor(
    private readonly stream: Pick<Stream, "send">,
    private readonly registry: Registry,
  ) {}

  handleBatch(batch: NodeBatch): void {
    for (const task of batch.tasks)
      this.#addWork(task, `${task.kind} ${task.type} ${task.method}`, (signal) => this.#answerTask(task, signal));
    for (const answer of [...batch.readResults, ...batch.stepOutcomes])
      this.registry.queue.addResumption(() => this.#awaitedAnswers.get(answer.id)?.(answer));
    for (const delivery of batch.deliveries) {
      const deadline = computeDeadline(delivery);
      this.#addWork(delivery, `delivery ${delivery.sink} ${delivery.subscription}`, (signal) =>
        delivery.subscription
          ? this.#answerChanges(delivery, signal)
          : this.#answerDelivery(delivery, deadline, signal),
      );
    }
    for (const id of batch.cancelledIds) this.#running.get(id)?.abort(new FencedError("the node cancelled the task"));
  }

  /** Cancels everything that is running, and returns how many tasks and deliveries that was. */
  cancelAll(): number {
    for (const controller of this.#running.values()) controller.abort(new FencedError("the stream to the node ended"));
    return this.#running.size;
  }

  async waitForRunFunctions(): Promise<void> {
    await Promise.allSettled(this.#runs);
  }

  #addWork(work: Task | Delivery, laneName: string, answer: (signal: AbortSignal) => Promise<void>): void {
    const controller = new AbortController();
    this.#running.set(work.id, controller);
    const runWork = async () => {
      await answer(controller.signal);
      this.#running.delete(work.id);
      controller.abort(new Error("the task has ended"));
    };
    // Work with a limit waits in the limiter instead, and the node's answer resumes it through the queue.
    if (work.concurrencyLimit > 0) {
      this.registry.queue.addResumption(() => void runWork());
      return;
    }
    const task = "kind" in work ? work : undefined;
    const timeoutMs = (task && this.registry.workflows.get(task.type)?.handlerTimeoutMs) || DEFAULT_TIMEOUT_MS;
    const job = { run: runWork, lateTime: performance.now() + (timeoutMs / 8) * 7, signal: controller.signal };
    this.registry.queue.addJob(laneName, task?.kind === TaskKind.RUN, job);
  }

  async #answerTask(task: Task, signal: AbortSignal): Promise<void> {
    try {
      const result = await this.#executeTask(task, signal);
      const { mutations, conditions, timers, effects } = result;
      const changeCount = mutations.length + conditions.length + timers.length + effects.length;
      if (changeCount > MAX_RESULT_CHANGE_COUNT)
        throw new RangeError(
          `the step has ${changeCount} mutations, conditions, timers and effects; the limit is 1000 of each`,
        );
      // Encoding here also turns a value that protobuf refuses into a failure of this task alone.
      const byteCount = toBinary(TaskResultSchema, result).length;
      if (byteCount > MAX_RESULT_BYTES)
        throw new RangeError(`the step's result has ${byteCount} bytes; the limit is ${MAX_RESULT_BYTES} bytes`);
      this.stream.send({ results: [result] });
    } catch (error) {
      const missedDeadline = error instanceof MissedDeadlineError;
      this.stream.send({ results: [{ id: task.id, error: formatError(error), missedDeadline }] });
    }
  }

  async #executeTask(task: Task, signal: AbortSignal): Promise<TaskResult> {
    const workflow = this.registry.workflows.get(task.type);
    if (!workflow) throw new Error(`workflow type "${task.type}" is not registered`);
    if (task.concurrencyLimit > 0) await this.#waitForStart(task, task.kind === TaskKind.RUN, signal);
    checkStart(task, signal);
    if (task.kind === TaskKind.RUN) {
      if (!workflow.run) throw new Error(`workflow type "${task.type}" has no run function`);
      const run = Promise.resolve(workflow.run(this.#createResident(task, signal)));
      this.#runs.add(run);
      checkResult(await run.finally(() => this.#runs.delete(run)));
      // A run function that returns because it was cancelled has not completed its workflow.
      signal.throwIfAborted();
      return create(TaskResultSchema, { id: task.id });
    }
    const readItems: ItemReader = async (read) => {
      const byteCount = toBinary(ItemReadSchema, create(ItemReadSchema, read)).length;
      if (byteCount > MAX_RESULT_BYTES)
        throw new RangeError(`the keys of the read have ${byteCount} bytes; the limit is 1024 bytes each`);
      return this.#sendRequest(signal, (id) => this.stream.send({ reads: [{ ...read, id, taskId: task.id }] }));
    };
    const result = await Step.execute(task, workflow.createState, readItems, signal, this.#findHandler(workflow, task));
    for (const { replyTarget } of result.effects) if (replyTarget) getReplyHandler(workflow, replyTarget.method);
    return result;
  }

  /** Applies the concurrency limit of a task or a delivery. If mayNeverEnd is set, it counts for EARLY_LOSS_WINDOW_MS only. */
  async #waitForStart(work: Task | Delivery, mayNeverEnd: boolean, signal: AbortSignal): Promise<void> {
    const expiry = new AbortController();
    await this.registry.limiter.acquire(work.concurrencyLimit, AbortSignal.any([signal, expiry.signal]), mayNeverEnd);
    await this.#sendRequest(signal, (id) => this.stream.send({ stepRequests: [{ id, runTaskId: work.id }] }));
    if (mayNeverEnd) setTimeout(() => expiry.abort(), EARLY_LOSS_WINDOW_MS).unref();
  }

  #findHandler(workflow: AnyWorkflow, task: Task): (step: Step<unknown>) => unknown {
    if (task.kind === TaskKind.RESIDENT_STEP) {
      const handler = this.#residentSteps.get(task.stepRequestId);
      if (!handler) throw new Error(`step request ${task.stepRequestId} was cancelled`);
      return handler;
    }
    if (task.reply) {
      const [handleReply, reply] = [getReplyHandler(workflow, task.method), decodeReply(task.reply, task.input)];
      return async (step) => void checkResult(await handleReply(step, reply));
    }
    // A method name comes from a caller, and must not select an inherited property such as "constructor".
    const handler = Object.hasOwn(workflow.methods, task.method) ? workflow.methods[task.method] : undefined;
    if (!handler) throw new Error(`workflow type "${task.type}" has no method "${task.method}"`);
    // A parameter with a default value does not count in length.
    if (task.input.length === 0 && handler.length > 1)
      throw new TypeError(`the input is empty, but method "${task.method}" requires a JSON value`);
    return (step) => handler(step, decodeInput<never>(task.input));
  }

  #createResident(task: Task, signal: AbortSignal): Resident<unknown> {
    const commitStep = async <T>(handler: (step: Step<unknown>) => T | Promise<T>): Promise<T> => {
      let requestId = 0n;
      let latestRun: T | Promise<T> | undefined;
      try {
        await this.#sendRequest(signal, (id) => {
          requestId = id;
          this.#residentSteps.set(id, async (step) => {
            latestRun = handler(step);
            checkResult(await latestRun);
          });
          this.stream.send({ stepRequests: [{ id, runTaskId: task.id }] });
        });
      } finally {
        this.#residentSteps.delete(requestId);
      }
      return latestRun as T;
    };
    return { id: task.workflowId, activationNumber: task.activationNumber, signal, commitStep };
  }

  /** Calls send with a new request ID, and waits for the node's answer with that ID. */
  #sendRequest<Answer extends ItemReadResult | StepOutcome>(
    signal: AbortSignal,
    send: (id: bigint) => void,
  ): Promise<Answer> {
    const id = ++this.#lastRequestId;
    return new Promise<Answer>((resolve, reject) => {
      signal.throwIfAborted();
      const handleAbort = () => reject(signal.reason);
      signal.addEventListener("abort", handleAbort, { once: true });
      this.#awaitedAnswers.set(id, (answer) => {
        signal.removeEventListener("abort", handleAbort);
        if ("fenced" in answer && answer.fenced) reject(new FencedError(answer.error));
        else if (answer.error) reject(new Error(answer.error));
        else resolve(answer as Answer);
      });
      send(id);
    }).finally(() => this.#awaitedAnswers.delete(id));
  }

  async #answerChanges(delivery: Delivery, signal: AbortSignal): Promise<void> {
    const { id, subscription: name, table, changes } = delivery;
    try {
      const subscription = this.registry.subscriptions?.get(name);
      if (!subscription) throw new Error(`subscription "${name}" is not registered`);
      if (delivery.concurrencyLimit > 0) await this.#waitForStart(delivery, true, signal);
      checkStart(delivery, signal);
      const isReplaced = this.registry.servedSubscriptions?.acceptDelivery(delivery) === false;
      const gap = isReplaced ? REPLACEMENT_GAP : delivery.gap;
      if (gap) {
        this.registry.warn?.(`keelson worker: subscription "${name}" of table "${table}" has lost changes: ${gap}`);
        checkResult(await subscription.handleGap?.(gap, table));
        if (isReplaced) throw new Error(gap);
      } else {
        const converted = changes.map(convertChange);
        checkResult(await callWatchingSignal(signal, () => subscription.handleChanges(converted, table, signal)));
      }
      this.stream.send({ deliveryResults: [{ id, deliveredCount: changes.length, countsAfterCancellation: true }] });
    } catch (error) {
      this.stream.send({ deliveryResults: [{ id, error: formatError(error) }] });
    }
  }

  async #answerDelivery(delivery: Delivery, deadline: number, signal: AbortSignal): Promise<void> {
    const result = create(DeliveryResultSchema, { id: delivery.id, countsAfterCancellation: true });
    const timeoutMs = Number(delivery.requestTimeoutMs);
    // A paused node would not cancel the attempt at the timeout.
    const abortAttempt = () => this.#running.get(delivery.id)?.abort(new FencedError("the request has timed out"));
    const timer =
      timeoutMs > 0 && timeoutMs <= DEFAULT_TIMEOUT_MS
        ? setTimeout(abortAttempt, deadline - performance.now())
        : undefined;
    try {
      const sink = this.registry.sinks.get(delivery.sink);
      if (!sink) throw new Error(`sink "${delivery.sink}" is not registered`);
      if (delivery.concurrencyLimit > 0) await this.#waitForStart(delivery, true, signal);
      const start = performance.now();
      for (const { idempotencyKey, payload, metadata } of delivery.effects) {
        signal.throwIfAborted();
        if (result.deliveredCount > 0 && performance.now() - start >= DELIVERY_REPORT_INTERVAL_MS) break;
        const effect = {
          idempotencyKey,
          workflowType: delivery.type,
          workflowId: delivery.workflowId,
          table: delivery.table,
          metadata,
          failureCount: result.deliveredCount === 0 ? delivery.failureCount : 0,
          payload: decodeJson<never>("payload", payload),
        };
        if (performance.now() >= deadline || hasDeadlinePassed(delivery))
          throw new Error("the request has timed out before its attempt");
        const output = checkResult(await callWatchingSignal(signal, () => sink(effect, signal)));
        if (timeoutMs > 0) result.output = encodeOutput(output);
        result.deliveredCount++;
      }
    } catch (error) {
      result.error = formatError(error);
      result.isPermanent = error instanceof PermanentError;
    }
    clearTimeout(timer);
    this.stream.send({ deliveryResults: [result] });
  }
}
