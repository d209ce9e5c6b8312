/** The holders of one permit. */
interface Group {
  holderCount: number;
  /** The size of the next groups once this one has ended. */
  nextSize: number;
}

type Start = (group: Group) => void;

interface Semaphore {
  groupCount: number;
  groupSize: number;
  /** Both are in the order of arrival. sharing has those of waiting that may share a permit. */
  waiting: Set<Start>;
  sharing: Set<Start>;
}

/**
 * Applies Task.concurrencyLimit across all streams of a worker. Run functions and deliveries share a permit in groups. A
 * group is twice as large as the largest full one that this process has survived.
 */
export class ConcurrencyLimiter {
  readonly #semaphores = new Map<number, Semaphore>();

  /** Resolves when the task may run under limit. The task counts until signal aborts. */
  acquire(limit: number, signal: AbortSignal, mayNeverEnd: boolean): Promise<void> {
    const semaphore = this.#semaphores.get(limit) ?? {
      groupCount: 0,
      groupSize: 1,
      waiting: new Set(),
      sharing: new Set(),
    };
    this.#semaphores.set(limit, semaphore);
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      let joined: Group | undefined;
      const start: Start = (group) => {
        joined = group;
        resolve();
      };
      const handleAbort = () => {
        semaphore.waiting.delete(start);
        semaphore.sharing.delete(start);
        if (joined && --joined.holderCount === 0) {
          semaphore.groupCount--;
          semaphore.groupSize = Math.max(semaphore.groupSize, joined.nextSize);
        }
        reject(signal.reason);
        startWaiting(semaphore, limit);
      };
      signal.addEventListener("abort", handleAbort, { once: true });
      semaphore.waiting.add(start);
      if (mayNeverEnd) semaphore.sharing.add(start);
      startWaiting(semaphore, limit);
    });
  }
}

function startWaiting(semaphore: Semaphore, limit: number): void {
  const { waiting, sharing, groupSize } = semaphore;
  if (semaphore.groupCount >= limit) return;
  for (const first of waiting) {
    const [group, isShared] = [{ holderCount: 0, nextSize: 1 }, sharing.has(first)];
    for (const start of isShared ? sharing : [first]) {
      waiting.delete(start);
      sharing.delete(start);
      start(group);
      if (++group.holderCount === groupSize) break;
    }
    if (isShared && group.holderCount === groupSize) group.nextSize = 2 * groupSize;
    if (++semaphore.groupCount === limit) return;
  }
}
