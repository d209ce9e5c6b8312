import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { Cancellation } from "./cancellation.js";
import type { Connection } from "./connection.js";
import { type BatchedResult, BatchRequestSchema, BatchResponseSchema } from "./gen/keelson/v1/batch_pb.js";
import { type AttemptOptions, makeTimeoutError, sendRequest, sendUnaryRequest } from "./grpc.js";

const BATCH_PATH = "/keelson.v1.BatchService/Execute";
const BATCHED_PATH = /^\/keelson\.v1\.(?:StoreService\/(Get|Scan|Write)|WorkflowService\/(Call|Send))$/;
const MAX_BATCH_CALLS = 128;
/** With one further call and the framing of all, it is within the node's limit of 256 KiB. */
const FULL_BATCH_BYTES = 128 << 10;
const MAX_CALL_BYTES = 8 << 10;
/** The time for which calls travel alone after a node of release 0.4.0, or a proxy, has lacked the method. */
const UNSUPPORTED_RETRY_MS = 60_000;

/** A call from its queuing to its result. */
class BatchedCall {
  readonly #timer: NodeJS.Timeout;
  readonly #deadline: number;
  /** Runs once, when the call ends for any reason. */
  onEnd: (() => void) | undefined;
  hasEnded = false;

  constructor(
    readonly path: string,
    readonly method: string,
    readonly request: Uint8Array,
    readonly options: AttemptOptions,
    private readonly resolve: (response: Uint8Array | Promise<Uint8Array>) => void,
  ) {
    this.#deadline = performance.now() + options.timeoutMs;
    this.#timer = setTimeout(() => this.fail(makeTimeoutError()), options.timeoutMs);
    options.cancellation?.addListener(this.fail);
  }

  get timeoutMs(): number {
    return Math.max(Math.ceil(this.#deadline - performance.now()), 1);
  }

  readonly fail = (reason: unknown): void => this.finish(() => Promise.reject(reason));

  finish(getResponse: () => Uint8Array | Promise<Uint8Array>): void {
    if (this.hasEnded) return;
    this.hasEnded = true;
    clearTimeout(this.#timer);
    this.options.cancellation?.removeListener(this.fail);
    this.resolve(getResponse());
    this.onEnd?.();
  }
}

/** Sends the small calls that start in one turn of the event loop in one request. No call waits for another's result. */
export class Batcher {
  #queued: BatchedCall[] = [];
  #queuedBytes = 0;
  #nextBatchTime = 0;

  constructor(private readonly connection: Connection) {}

  /** Returns a function that is sendUnaryRequest for binary requests of the method at path. */
  prepareMethod(path: string): (request: Uint8Array, options: AttemptOptions) => Promise<Uint8Array> {
    const match = BATCHED_PATH.exec(path);
    const method = match?.[1] ?? match?.[2];
    return (request, options) => {
      if (!method || request.length > MAX_CALL_BYTES || options.cancellation?.reason)
        return sendUnaryRequest(this.connection, path, request, options);
      return new Promise((resolve) => {
        if (this.#queued.push(new BatchedCall(path, method, request, options, resolve)) === 1)
          setImmediate(() => this.#sendQueued());
        this.#queuedBytes += request.length;
        if (this.#queued.length === MAX_BATCH_CALLS || this.#queuedBytes >= FULL_BATCH_BYTES) this.#sendQueued();
      });
    };
  }

  #sendQueued(): void {
    const calls = this.#queued.filter((call) => !call.hasEnded);
    [this.#queued, this.#queuedBytes] = [[], 0];
    if (calls.length > 1 && performance.now() >= this.#nextBatchTime) this.#sendBatch(calls);
    else this.#sendAlone(calls);
  }

  #sendAlone(calls: BatchedCall[]): void {
    for (const call of calls) {
      const options = { ...call.options, timeoutMs: call.timeoutMs };
      call.finish(() => sendUnaryRequest(this.connection, call.path, call.request, options));
    }
  }

  #sendBatch(calls: BatchedCall[]): void {
    const batch = create(BatchRequestSchema, {
      calls: calls.map(({ method, request, timeoutMs }) => ({ method, request, timeoutMs })),
    });
    const cancellation = new Cancellation();
    let [endedCount, answeredCount] = [0, 0];
    const countEnd = () => {
      if (++endedCount === calls.length && answeredCount < calls.length)
        cancellation.cancel(new ConnectError("all calls of the batch have ended", Code.Canceled));
    };
    for (const call of calls) call.onEnd = countEnd;
    const handleResponse = (response: Uint8Array) => {
      for (const result of fromBinary(BatchResponseSchema, response).results) {
        answeredCount++;
        calls[result.index]?.finish(() => readResult(result));
      }
    };
    const handleEnd = (error: ConnectError) => {
      if (error.code === Code.Unimplemented && answeredCount === 0) {
        this.#nextBatchTime = performance.now() + UNSUPPORTED_RETRY_MS;
        this.#sendAlone(calls);
      } else for (const call of calls) call.fail(error);
    };
    const options = { cancellation, timeoutMs: Math.max(...batch.calls.map((call) => call.timeoutMs)) };
    sendRequest(this.connection, BATCH_PATH, toBinary(BatchRequestSchema, batch), options, handleResponse).then(
      () => endedCount < calls.length && handleEnd(new ConnectError("the batch lacks a result", Code.Internal)),
      handleEnd,
    );
  }
}

function readResult({ code, message, outcome, response }: BatchedResult): Uint8Array | Promise<never> {
  return code === 0 ? response : Promise.reject(new ConnectError(message, code, { "keelson-outcome": outcome }));
}
