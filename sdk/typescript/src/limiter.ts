interface Semaphore {
  runningCount: number;
  /** In the order of arrival. The value tells whether the task may share its turn. */
  waiting: Map<() => void, boolean>;
}

/**
 * Applies Task.concurrencyLimit across all streams of a worker. Under a limit of 1, run functions and deliveries start in
 * groups. A group is twice as large as the last full one, which this process has survived.
 */
export class ConcurrencyLimiter {
  readonly #semaphores = new Map<number, Semaphore>();
  #groupSize = 1;

  /** Resolves when the task may run under limit. The task counts until signal aborts. */
  acquire(limit: number, signal: AbortSignal, mayNeverEnd: boolean): Promise<void> {
    const semaphore = this.#semaphores.get(limit) ?? { runningCount: 0, waiting: new Map() };
    this.#semaphores.set(limit, semaphore);
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const handleAbort = () => {
        if (!semaphore.waiting.delete(resolve)) semaphore.runningCount--;
        reject(signal.reason);
        this.#startWaiting(semaphore, limit);
      };
      signal.addEventListener("abort", handleAbort, { once: true });
      semaphore.waiting.set(resolve, mayNeverEnd && limit === 1);
      this.#startWaiting(semaphore, limit);
    });
  }

  #startWaiting(semaphore: Semaphore, limit: number): void {
    if (semaphore.runningCount >= limit) return;
    const [isGroup] = semaphore.waiting.values();
    const capacity = isGroup ? this.#groupSize : limit;
    for (const [start, mayShare] of semaphore.waiting) {
      if (semaphore.runningCount === capacity) break;
      if (isGroup && !mayShare) continue;
      semaphore.waiting.delete(start);
      semaphore.runningCount++;
      start();
    }
    if (isGroup && semaphore.runningCount === capacity) this.#groupSize *= 2;
  }
}
