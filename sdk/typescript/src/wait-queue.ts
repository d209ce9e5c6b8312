import type { Cancellation } from "./cancellation.js";

/** Calls that wait for a limit, in the order of their arrival. */
export class WaitQueue {
  /** Maps the function that ends each wait to the start of that wait. */
  readonly #waiters = new Map<(isGranted: boolean) => void, number>();

  get size(): number {
    return this.#waiters.size;
  }

  /** Returns how long the oldest call has waited, or 0. */
  getAgeMs(): number {
    const [startTime] = this.#waiters.values();
    return startTime === undefined ? 0 : performance.now() - startTime;
  }

  /** Resolves with true after grantOldest, and with false after timeoutMs or a cancellation. */
  waitForGrant(timeoutMs: number, cancellation: Cancellation): Promise<boolean> {
    if (cancellation.reason) return Promise.resolve(false);
    return new Promise((resolve) => {
      const finishWait = (isGranted: boolean) => {
        this.#waiters.delete(finishWait);
        clearTimeout(timer);
        cancellation.removeListener(abandonWait);
        resolve(isGranted);
      };
      const abandonWait = () => finishWait(false);
      // A longer timer would fire at once.
      const timer = setTimeout(abandonWait, Math.min(Math.max(timeoutMs, 0), 2 ** 31 - 1));
      cancellation.addListener(abandonWait);
      this.#waiters.set(finishWait, performance.now());
    });
  }

  grantOldest(): void {
    const [finishWait] = this.#waiters.keys();
    finishWait?.(true);
  }
}
