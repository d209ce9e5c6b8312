import type { Cancellation } from "./cancellation.js";
import { WaitQueue } from "./wait-queue.js";

const MIN_LIMIT = 4;
/** A node refuses the calls of one table from 7,168, and a probe takes no slot. */
const MAX_LIMIT = 7000;
const MAX_WAITING_COUNT = 8192;
const ROUND_INTERVAL_MS = 50;
/** A ping may take this much longer than one and a half times the fastest. */
const QUEUE_TARGET_MS = 100;
/** This many slow pings in a row at MIN_LIMIT show a longer path, not a queue of the client's making. */
const MAX_SLOW_COUNT = 8;
/** The first cuts halve a queue of the clients' making. A ping that keeps this part of the previous delay shows a longer path. */
const MIN_STEADY_FRACTION = 3 / 4;
/** A call is refused if the oldest has waited for this part of its remaining time. Otherwise it waits for half of it. */
const REFUSAL_FRACTION = 1 / 8;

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
  /** The delays of the slow pings since the limit left MAX_LIMIT, until a fast ping or the third slow one. */
  #firstDelaysMs: number[] | undefined;
  /** Whether a ping has been slow again after a fast one since the limit left MAX_LIMIT. A spike of the delay is over by then. */
  #isQueueConfirmed = false;
  #wasSlow = false;
  /** The unanswered ping. */
  #ping: { startTime: number } | undefined;
  /** It runs while the limit matters. */
  #timer: NodeJS.Timeout | undefined;

  /** sendPing returns false without a connection. */
  constructor(private readonly sendPing: (onResponse: () => void) => boolean) {}

  /** After true, the caller must call releaseSlot. */
  tryAcquireSlot(): boolean {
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
    const remainingMs = deadline - performance.now();
    const isTooLong =
      (this.#isQueueConfirmed || this.#limit === MAX_LIMIT) && this.#queue.getAgeMs() > remainingMs * REFUSAL_FRACTION;
    if (this.#queue.size >= MAX_WAITING_COUNT || isTooLong) return false;
    return this.#queue.waitForGrant(remainingMs / 2, cancellation);
  }

  releaseSlot(): void {
    this.#inFlightCount--;
    this.#grantSlots();
  }

  /** Follows the end of a connection, whose ping gets no response. */
  reset(): void {
    this.#ping = undefined;
    this.#firstDelaysMs = undefined;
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
    const isSlow = this.#isSlow(delayMs);
    this.#isQueueConfirmed ||= isSlow && !this.#wasSlow && !this.#firstDelaysMs && this.#limit < MAX_LIMIT;
    this.#wasSlow = isSlow;
    if (this.#detectLongerPath(delayMs, isSlow)) {
      this.#baseDelayMs = delayMs;
      this.#setLimit(MAX_LIMIT);
      return;
    }
    this.#slowCount = isSlow && this.#limit === MIN_LIMIT ? this.#slowCount + 1 : 0;
    if (this.#slowCount === MAX_SLOW_COUNT) this.#baseDelayMs = delayMs;
    this.#setLimit(isSlow ? Math.min(this.#limit, this.#inFlightCount) / 2 : this.#limit * 1.25 + 1);
  }

  /** The second slow ping left before the first cut had an effect, so the third is compared with it. */
  #detectLongerPath(delayMs: number, isSlow: boolean): boolean {
    const delaysMs = this.#firstDelaysMs;
    if (!isSlow) this.#firstDelaysMs = undefined;
    if (!isSlow || !delaysMs || delaysMs.push(delayMs) < 3) return false;
    this.#firstDelaysMs = undefined;
    const previousMs = delaysMs[1] ?? 0;
    return Math.min(delayMs, previousMs) >= MIN_STEADY_FRACTION * Math.max(delayMs, previousMs);
  }

  #isSlow(delayMs: number): boolean {
    return delayMs > 1.5 * this.#baseDelayMs + QUEUE_TARGET_MS;
  }

  #setLimit(limit: number): void {
    if (this.#limit === MAX_LIMIT && limit < MAX_LIMIT) this.#firstDelaysMs = [];
    this.#isQueueConfirmed &&= limit < MAX_LIMIT;
    this.#limit = Math.min(Math.max(limit, MIN_LIMIT), MAX_LIMIT);
    this.#grantSlots();
  }

  #grantSlots(): void {
    for (; this.#inFlightCount < this.#limit && this.#queue.size > 0; this.#inFlightCount++) this.#queue.grantOldest();
  }
}
