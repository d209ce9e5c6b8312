import type { Cancellation } from "./cancellation.js";
import { WaitQueue } from "./wait-queue.js";

const CAPACITY = 256;
const TOKENS_PER_SUCCESS = 0.1;
const TOKEN_INTERVAL_MS = 50;

/**
 * A token bucket for a client's retries. Backoff alone does not prevent a retry storm, because the number of waiting
 * calls grows for as long as an outage lasts. A retry that a node accepts returns its token.
 */
export class RetryBudget {
  #tokenCount = CAPACITY;
  readonly #queue = new WaitQueue();
  /** It runs while the bucket is not full. */
  #timer: NodeJS.Timeout | undefined;

  /** Resolves with false if no token is available before deadline or a cancellation. */
  async acquireToken(deadline: number, cancellation: Cancellation): Promise<boolean> {
    this.#timer ??= setInterval(() => this.#addTokens(1), TOKEN_INTERVAL_MS).unref();
    if (this.#tokenCount < 1) return this.#queue.waitForGrant(deadline - performance.now(), cancellation);
    this.#tokenCount--;
    return true;
  }

  returnToken(): void {
    this.#addTokens(1);
  }

  recordSuccess(): void {
    this.#addTokens(TOKENS_PER_SUCCESS);
  }

  #addTokens(count: number): void {
    this.#tokenCount = Math.min(this.#tokenCount + count, CAPACITY);
    for (; this.#tokenCount >= 1 && this.#queue.size > 0; this.#tokenCount--) this.#queue.grantNext();
    if (this.#tokenCount < CAPACITY) return;
    clearInterval(this.#timer);
    this.#timer = undefined;
  }
}
