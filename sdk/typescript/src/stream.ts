import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { createClient } from "@connectrpc/connect";
import { readClockUs } from "./clock.js";
import { Connection, type ConnectionOptions } from "./connection.js";
import {
  type NodeBatch,
  type Registration,
  type WorkerBatch,
  WorkerBatchSchema,
  WorkerService,
} from "./gen/keelson/v1/worker_pb.js";

/**
 * The node pings more often than this, so a longer silence means that the stream is broken. It is counted in checks, so a
 * stall of the event loop closes nothing.
 */
const RECEIVE_TIMEOUT_MS = 3000;
/** While input arrives, a batch is sent at least this often, because the node's ping can be far behind that input. */
const KEEP_ALIVE_INTERVAL_MS = 200;
const CHECK_INTERVAL_MS = 200;
const GRACE_RENEWAL_INTERVAL_MS = 1000;
/**
 * A batch holds what became ready in one turn of the event loop up to this size, or one larger message. A field has at
 * least 2 bytes, so this also keeps it within the node's limit of 131,072 fields.
 */
const MAX_BATCH_BYTES = 256 << 10;

/** The node refuses the registration, and would refuse it again. */
export class RegistrationError extends Error {
  override name = "RegistrationError";
}

/** One Attach stream to a node. */
export class Stream {
  readonly #closed = new AbortController();
  /** Its length is bounded by the node, which limits the unanswered tasks and deliveries of a stream. */
  #outgoing: WorkerBatch[] = [];
  #wakeSender: (() => void) | undefined;
  #sendTime = 0;
  #graceTime = Number.NEGATIVE_INFINITY;
  /** The longest time between two checks of the event loop. It is valid once receiveBatches has ended. */
  longestStallMs = 0;

  constructor(
    private readonly address: string,
    private readonly options: ConnectionOptions,
    registration: Registration,
  ) {
    this.send({ registration });
  }

  send(content: MessageInitShape<typeof WorkerBatchSchema>): void {
    if (this.#closed.signal.aborted) return;
    this.#sendTime = performance.now();
    this.#outgoing.push(create(WorkerBatchSchema, content));
    this.#wakeSender?.();
  }

  renewGracePeriod(pingGracePeriodMs: number): void {
    if (performance.now() - this.#graceTime < GRACE_RENEWAL_INTERVAL_MS) return;
    this.#graceTime = performance.now();
    this.send({ pingGracePeriodMs });
  }

  close(reason = new Error("the stream was closed")): void {
    this.#closed.abort(reason);
    this.#wakeSender?.();
  }

  /** Opens the stream and yields the node's batches. The stream closes when the iteration ends. */
  async *receiveBatches(): AsyncGenerator<NodeBatch> {
    let silentCheckCount = 0;
    const connection = new Connection(this.address, this.options, () => {
      silentCheckCount = 0;
      if (performance.now() - this.#sendTime >= KEEP_ALIVE_INTERVAL_MS) this.send({});
    });
    let checkTime = performance.now();
    const detectStall = () => {
      this.longestStallMs = Math.max(this.longestStallMs, performance.now() - checkTime);
      checkTime = performance.now();
    };
    const checkTimer = setInterval(() => {
      detectStall();
      if (++silentCheckCount * CHECK_INTERVAL_MS > RECEIVE_TIMEOUT_MS)
        this.close(new Error(`${this.address} sent nothing for ${RECEIVE_TIMEOUT_MS} ms`));
    }, CHECK_INTERVAL_MS);
    // A connection attempt does not observe the signal of the call.
    this.#closed.signal.addEventListener("abort", () => connection.close());
    try {
      for await (const batch of createClient(WorkerService, connection.createTransport()).attach(
        this.#generateBatches(),
        {
          signal: this.#closed.signal,
        },
      )) {
        if (batch.error) throw new RegistrationError(batch.error);
        if (batch.ping) this.send({});
        yield batch;
      }
    } finally {
      clearInterval(checkTimer);
      detectStall();
      this.close();
    }
  }

  async *#generateBatches(): AsyncGenerator<WorkerBatch> {
    while (!this.#closed.signal.aborted) {
      if (this.#outgoing.length === 0) {
        await new Promise<void>((resolve) => {
          this.#wakeSender = resolve;
        });
        await new Promise(setImmediate);
      }
      for (const batch of mergeBatches(this.#outgoing.splice(0))) {
        batch.clockUs = BigInt(readClockUs());
        yield batch;
      }
    }
  }
}

function* mergeBatches(batches: WorkerBatch[]): Generator<WorkerBatch> {
  let merged: WorkerBatch | undefined;
  let byteCount = 0;
  for (const batch of batches) {
    const addedBytes = toBinary(WorkerBatchSchema, batch).length;
    if (merged && byteCount + addedBytes > MAX_BATCH_BYTES) {
      yield merged;
      [merged, byteCount] = [undefined, 0];
    }
    if (merged) {
      merged.results.push(...batch.results);
      merged.reads.push(...batch.reads);
      merged.stepRequests.push(...batch.stepRequests);
      merged.deliveryResults.push(...batch.deliveryResults);
      merged.drain ||= batch.drain;
      merged.pingGracePeriodMs ||= batch.pingGracePeriodMs;
    }
    merged ??= batch;
    byteCount += addedBytes;
  }
  if (merged) yield merged;
}
