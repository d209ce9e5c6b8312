import type { Cancellation } from "./cancellation.js";
import { WaitQueue } from "./wait-queue.js";

const MIN_LIMIT = 4;
/** A node refuses the calls of one table from 7,168, and a probe takes no slot. */
const MAX_LIMIT = 7000;
const MAX_WAITING_COUNT = 8192;
const ROUND_INTERVAL_MS = 50;
/**
 * A ping may exceed the fastest by half of the calls' timeout, within these bounds. A lower target would take a pause or a
 * longer path for a queue.
 */
const [MIN_QUEUE_TARGET_MS, MAX_QUEUE_TARGET_MS] = [100, 1000];
/** This many slow pings in a row at MIN_LIMIT show a longer path, not a queue of the client's making. */
const MAX_SLOW_COUNT = 8;
/** A call waits for this part of its remaining time. One that was sent later would probably end with an unknown outcome. */
const MAX_WAIT_FRACTION = 7 / 8;

/**
 * Limits the calls in flight on one connection, so that an overload queues in the client, where a call can expire
 * unsent. A ping waits behind the connection's data and for nothing in the node, so slow calls do not lower the limit.
 */
export class CallWindow {
  #limit = MAX_LIMIT;
  #inFlightCount = 0;
  readonly #queue = new WaitQueue();
  #baseDelayMs = Infinity;
  #slowCount = 0;
  /** The longest timeout among the calls since the previous ping's response, or 0. */
  #timeoutMs = 0;
  #targetMs = MAX_QUEUE_TARGET_MS;
  /** The unanswered ping. */
  #ping: { startTime: number } | undefined;
  /** It runs while the limit matters. */
  #timer: NodeJS.Timeout | undefined;

  /** sendPing returns false without a connection. */
  constructor(private readonly sendPing: (onResponse: () => void) => boolean) {}

  /** After true, the caller must call releaseSlot. */
  tryAcquireSlot(timeoutMs: number): boolean {
    this.#timeoutMs = Math.max(this.#timeoutMs, timeoutMs);
    if (this.#inFlightCount >= MIN_LIMIT && !this.#timer) {
      this.#timer = setInterval(() => this.#advanceRound(), ROUND_INTERVAL_MS).unref();
      this.#advanceRound();
    }
    if (this.#inFlightCount >= this.#limit) return false;
    this.#inFlightCount++;
    return true;
  }

  /** Follows a failed tryAcquireSlot, and has the same result. */
  async waitForSlot(deadline: number, cancellation: Cancellation): Promise<boolean> {
    if (this.#queue.size >= MAX_WAITING_COUNT) return false;
    return this.#queue.waitForGrant((deadline - performance.now()) * MAX_WAIT_FRACTION, cancellation);
  }

  releaseSlot(): void {
    this.#inFlightCount--;
    this.#grantSlots();
  }

  /** Follows the end of a connection, whose ping gets no response. */
  reset(): void {
    this.#ping = undefined;
  }

  #advanceRound(): void {
    if (this.#ping) {
      // The queue must not grow while the ping is in it.
      if (this.#isSlow(performance.now() - this.#ping.startTime))
        this.#setLimit(Math.min(this.#limit, this.#inFlightCount));
    } else if (this.#inFlightCount < MIN_LIMIT && this.#limit === MAX_LIMIT) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    } else {
      const ping = { startTime: performance.now() };
      this.#ping = ping;
      if (this.sendPing(() => this.#ping === ping && this.#finishRound(performance.now() - ping.startTime))) return;
      this.#ping = undefined;
      this.#setLimit(2 * this.#limit);
    }
  }

  #finishRound(delayMs: number): void {
    this.#ping = undefined;
    this.#baseDelayMs = Math.min(this.#baseDelayMs, delayMs);
    if (this.#timeoutMs > 0)
      this.#targetMs = Math.min(Math.max(this.#timeoutMs / 2, MIN_QUEUE_TARGET_MS), MAX_QUEUE_TARGET_MS);
    this.#timeoutMs = 0;
    const isSlow = this.#isSlow(delayMs);
    this.#slowCount = isSlow && this.#limit === MIN_LIMIT ? this.#slowCount + 1 : 0;
    if (this.#slowCount === MAX_SLOW_COUNT) this.#baseDelayMs = delayMs;
    this.#setLimit(isSlow ? Math.min(this.#limit, this.#inFlightCount) / 2 : this.#limit * 1.25 + 1);
  }

  #isSlow(delayMs: number): boolean {
    return delayMs > this.#baseDelayMs + this.#targetMs;
  }

  #setLimit(limit: number): void {
    this.#limit = Math.min(Math.max(limit, MIN_LIMIT), MAX_LIMIT);
    this.#grantSlots();
  }

  #grantSlots(): void {
    for (; this.#inFlightCount < this.#limit && this.#queue.size > 0; this.#inFlightCount++) this.#queue.grantNext();
  }
}
