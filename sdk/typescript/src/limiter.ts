interface Group {
  runningCount: number;
  /** In the order of arrival. */
  waiting: Set<() => void>;
}

/** Applies Task.concurrencyLimit across all streams of a worker. */
export class ConcurrencyLimiter {
  readonly #groups = new Map<string, Group>();

  /** Resolves when fewer than limit tasks with that limit and sink are running. The task counts until signal aborts. */
  acquire(limit: number, signal: AbortSignal, sink = ""): Promise<void> {
    const groupKey = `${limit}/${sink}`;
    const group = this.#groups.get(groupKey) ?? { runningCount: 0, waiting: new Set() };
    this.#groups.set(groupKey, group);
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
