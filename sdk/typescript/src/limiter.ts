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
  /** waiting has at most one step, so that no group waits behind a backlog of steps. The others are here. */
  queuedSteps: Set<Start>;
}

/**
 * Applies Task.concurrencyLimit across all streams of a worker. Run functions and deliveries share a permit in groups. A
 * group is twice as large as the largest full one that this process has survived.
 */
export class ConcurrencyLimiter {
  readonly #semaphores = new Map<string, Semaphore>();

  /** Resolves when the task may run under limit. The task counts until signal aborts. */
  acquire(limit: number, signal: AbortSignal, mayNeverEnd: boolean): Promise<void> {
    // Only the limit of 1 counts run functions and deliveries together with steps.
    const key = `${limit} ${mayNeverEnd && limit > 1}`;
    const semaphore = this.#semaphores.get(key) ?? {
      groupCount: 0,
      groupSize: 1,
      waiting: new Set(),
      sharing: new Set(),
      queuedSteps: new Set(),
    };
    this.#semaphores.set(key, semaphore);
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
        semaphore.queuedSteps.delete(start);
        if (joined && --joined.holderCount === 0) {
          semaphore.groupCount--;
          semaphore.groupSize = Math.max(semaphore.groupSize, joined.nextSize);
        }
        reject(signal.reason);
        startWaiting(semaphore, limit);
      };
      signal.addEventListener("abort", handleAbort, { once: true });
      (mayNeverEnd ? semaphore.waiting : semaphore.queuedSteps).add(start);
      if (mayNeverEnd) semaphore.sharing.add(start);
      startWaiting(semaphore, limit);
    });
  }
}

function admitNextStep({ waiting, sharing, queuedSteps }: Semaphore): void {
  if (waiting.size > sharing.size) return;
  const [next] = queuedSteps;
  if (next && queuedSteps.delete(next)) waiting.add(next);
}

function startWaiting(semaphore: Semaphore, limit: number): void {
  const { waiting, sharing, groupSize } = semaphore;
  admitNextStep(semaphore);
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
    admitNextStep(semaphore);
    if (++semaphore.groupCount === limit) return;
  }
}
