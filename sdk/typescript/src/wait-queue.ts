import type { Cancellation } from "./cancellation.js";

interface Waiter {
  /** The time at which half of the call's time has passed. */
  lateTime: number;
  finishWait(isGranted: boolean): void;
}

/** Calls that wait for a limit, in the order of their arrival. */
export class WaitQueue {
  readonly #waiters: Waiter[] = [];

  get size(): number {
    return this.#waiters.length;
  }

  /** Resolves with true after grantNext, and with false after timeoutMs or a cancellation. */
  waitForGrant(timeoutMs: number, cancellation: Cancellation): Promise<boolean> {
    if (cancellation.reason) return Promise.resolve(false);
    return new Promise((resolve) => {
      const finishWait = (isGranted: boolean) => {
        clearTimeout(timer);
        cancellation.removeListener(abandonWait);
        resolve(isGranted);
      };
      const waiter = { lateTime: performance.now() + timeoutMs / 2, finishWait };
      const abandonWait = () => {
        this.#waiters.splice(this.#waiters.indexOf(waiter), 1);
        finishWait(false);
      };
      // A longer timer would fire at once.
      const timer = setTimeout(abandonWait, Math.min(Math.max(timeoutMs, 0), 2 ** 31 - 1));
      cancellation.addListener(abandonWait);
      this.#waiters.push(waiter);
    });
  }

  /** Takes the oldest call, or the newest if that is late. Otherwise a long backlog would delay every call to its deadline. */
  grantNext(): void {
    const isLate = performance.now() > (this.#waiters[0]?.lateTime ?? Infinity);
    (isLate ? this.#waiters.pop() : this.#waiters.shift())?.finishWait(true);
  }
}
