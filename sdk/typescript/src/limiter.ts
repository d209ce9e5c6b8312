interface Group {
  runningCount: number;
  /** In the order of arrival. */
  waiting: Set<() => void>;
}

/** Applies Task.concurrencyLimit across all streams of a worker. */
export class ConcurrencyLimiter {
  readonly #groups = new Map<number, Group>();

  /** Resolves when fewer than limit tasks with that limit are running. The task counts until signal aborts. */
  acquire(limit: number, signal: AbortSignal): Promise<void> {
    const group = this.#groups.get(limit) ?? { runningCount: 0, waiting: new Set() };
    this.#groups.set(limit, group);
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const startWaiting = () => {
        for (const start of group.waiting) {
          if (group.runningCount === limit) break;
          group.waiting.delete(start);
          group.runningCount++;
          start();
        }
      };
      const handleAbort = () => {
        if (!group.waiting.delete(resolve)) group.runningCount--;
        reject(signal.reason);
        startWaiting();
      };
      signal.addEventListener("abort", handleAbort, { once: true });
      group.waiting.add(resolve);
      startWaiting();
    });
  }
}
