const observedSignals = new WeakSet<AbortSignal>();

// Every way to learn of an abort passes through one of these members, also `onabort` and `AbortSignal.any`.
const watchedPrototype: object = Object.create(AbortSignal.prototype);
for (const name of ["aborted", "reason", "throwIfAborted", "addEventListener"]) {
  Object.defineProperty(watchedPrototype, name, {
    get(this: AbortSignal) {
      observedSignals.add(this);
      return Reflect.get(AbortSignal.prototype, name, this);
    },
  });
}

/**
 * Calls the handler of a delivery. One that has used signal may return because of its abort, without having done its work,
 * so its success then does not count. The late success of any other handler does.
 */
export async function callWatchingSignal<Result>(
  signal: AbortSignal,
  callHandler: () => Result,
): Promise<Awaited<Result>> {
  Object.setPrototypeOf(signal, watchedPrototype);
  observedSignals.delete(signal);
  const result = await callHandler();
  if (observedSignals.has(signal) && signal.aborted)
    throw new Error("the handler may have returned because the delivery is cancelled");
  return result;
}
