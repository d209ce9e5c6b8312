import { randomInt } from "node:crypto";
import { Code, ConnectError } from "@connectrpc/connect";
import { RetryBudget } from "./budget.js";
import { Cancellation } from "./cancellation.js";
import { formatError } from "./encoding.js";
import type { AttemptOptions } from "./grpc.js";
import type { CallWindow } from "./window.js";

const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 500;
/**
 * After this time without an answer, a further attempt may start on another endpoint, and the delay doubles. A node that is
 * cut off from the cluster answers pings and holds a call until its deadline. The earlier attempts continue, because they
 * may only be slow.
 */
const HEDGE_DELAY_MS = 2000;
/** The least time between two such attempts of a client, which must not double the load of an overload. */
const HEDGE_INTERVAL_MS = 1000;
const PROBE_TIMEOUT_MS = 1000;
/** A node limits the deadline to this. */
const MAX_ATTEMPT_TIMEOUT_MS = 300_000;

/** Every error of a node has this header. */
const OUTCOME_HEADER = "keelson-outcome";
const TRANSIENT_CODES = [Code.Unavailable, Code.DeadlineExceeded, Code.Canceled];
/** A repetition would get the same refusal, from a node or from a proxy. */
export const CREDENTIAL_CODES = [Code.Unauthenticated, Code.PermissionDenied];
/** With "not-applied", these are the logged result of a request ID, whichever attempt produced it. */
const LOGGED_CODES = [Code.FailedPrecondition, Code.Aborted, Code.NotFound];

export interface RequestOptions {
  timeoutMs?: number;
  signal?: AbortSignal;
}

/**
 * The call may or may not have been applied. Repeating it with `requestId` is safe. With Code.AlreadyExists it was
 * applied, and its reply has been purged or cannot be decoded.
 */
export class OutcomeUnknownError extends ConnectError {
  // The name stays "ConnectError", which `instanceof ConnectError` requires of a subclass.
  constructor(
    readonly requestId: string,
    cause: ConnectError,
    code: Code = [Code.DeadlineExceeded, Code.AlreadyExists].includes(cause.code) ? cause.code : Code.Unavailable,
  ) {
    const summary =
      code === Code.AlreadyExists
        ? `request ${requestId} was applied`
        : `the outcome of request ${requestId} is unknown`;
    super(`${summary}: ${cause.rawMessage}`, code, undefined, undefined, cause);
  }

  /** ConnectError's own check accepts every ConnectError. */
  static override [Symbol.hasInstance](value: unknown): boolean {
    return Object.prototype.isPrototypeOf.call(OutcomeUnknownError.prototype, value as object);
  }
}

type AttemptResult<T> = { endpointIndex: number } & ({ response: T } | { error: ConnectError });

/** The code of an error from a proxy or from the transport says nothing about the request. */
function isOutcomeUnknown(error: ConnectError): boolean {
  return error.metadata.get(OUTCOME_HEADER) !== "not-applied" || TRANSIENT_CODES.includes(error.code);
}

/** A node has refused the delivery that it got, but a proxy may have made an earlier one that was applied. */
function isRefusedDelivery(error: ConnectError): boolean {
  return error.metadata.get(OUTCOME_HEADER) === "attempt-not-applied" && !TRANSIENT_CODES.includes(error.code);
}

function isTransient({ metadata, code }: ConnectError): boolean {
  return metadata.has(OUTCOME_HEADER) ? TRANSIENT_CODES.includes(code) : !CREDENTIAL_CODES.includes(code);
}

/** Returns what the caller gets for the last error of a call. */
function classifyError(error: ConnectError, followsUnknownOutcome: boolean, requestId?: string): Error {
  if (requestId === undefined) return error;
  if (!error.metadata.has(OUTCOME_HEADER)) {
    const code = error.code === Code.DeadlineExceeded ? error.code : Code.Unavailable;
    return new OutcomeUnknownError(requestId, error, code);
  }
  if (!followsUnknownOutcome && isRefusedDelivery(error)) return new OutcomeUnknownError(requestId, error, error.code);
  // Only a logged result also describes the earlier attempts.
  const isNotApplied = !isOutcomeUnknown(error) && (!followsUnknownOutcome || LOGGED_CODES.includes(error.code));
  return isNotApplied ? error : new OutcomeUnknownError(requestId, error);
}

/** The deadline can end an attempt that would have failed like the previous one. */
function explainTimeout(error: ConnectError, previousError: ConnectError | undefined): ConnectError {
  if (!previousError || !isTransient(error) || error.rawMessage === previousError.rawMessage) return error;
  const message = `${error.rawMessage}; previous attempt: ${previousError.rawMessage}`;
  return new ConnectError(message, error.code, error.metadata, [], error.cause);
}

/** Returns the first of results, or undefined after timeoutMs. */
function waitForFirst<T>(results: Iterable<Promise<T>>, timeoutMs?: number): Promise<T | undefined> {
  return new Promise((resolve, reject) => {
    const timer = timeoutMs === undefined ? undefined : setTimeout(resolve, timeoutMs, undefined);
    const finishWait = (result: T) => {
      clearTimeout(timer);
      resolve(result);
    };
    for (const result of results) result.then(finishWait, reject);
  });
}

/** Runs the attempts of calls on a set of endpoints, until each has a result or its deadline. */
export class Invoker<Endpoint extends { window: CallWindow; connection?: { retireSession(): void } }> {
  readonly #budget = new RetryBudget();
  #preferredIndex: number;
  #nextHedgeTime = 0;
  #nextQueryProbeTime = 0;
  #retireTime = -Infinity;
  /** The calls share this cursor, so that their few further attempts reach every endpoint. */
  #hedgeIndex = 0;
  /** The time of each endpoint's latest success. */
  readonly #successTimes: number[] = [];
  /** The time of the probe of each endpoint that has had no success since. */
  readonly #probeTimes = new Map<number, number>();
  /** The endpoints that answer no call although another has answered one of theirs. Calls leave them at any rate. */
  readonly #silentIndexes = new Set<number>();
  /** When another endpoint last answered a call of each endpoint promptly. */
  readonly #overtakeTimes: number[] = [];

  constructor(
    readonly endpoints: Endpoint[],
    private readonly defaultTimeoutMs: number,
    private readonly sendProbe: (endpoint: Endpoint, options: AttemptOptions) => Promise<unknown>,
  ) {
    this.#preferredIndex = randomInt(endpoints.length);
  }

  /**
   * A call that changes state has a requestId. A query has sendQueryProbe, a small read from the same primary. The primary
   * would run each attempt of a query, so a late one is repeated only after that read has failed.
   */
  async invokeMethod<T>(
    { timeoutMs = this.defaultTimeoutMs, signal }: RequestOptions,
    sendRequest: (endpoint: Endpoint, options: AttemptOptions) => Promise<T>,
    requestId?: string,
    sendQueryProbe?: (endpoint: Endpoint, options: AttemptOptions) => Promise<unknown>,
  ): Promise<T> {
    if (typeof timeoutMs !== "number" || Number.isNaN(timeoutMs))
      throw new RangeError(`timeoutMs is ${timeoutMs}; it must be a number`);
    const startTime = performance.now();
    const deadline = startTime + timeoutMs;
    const cancellation = new Cancellation();
    // The reason of the caller's signal must not look like the response.
    const handleAbort = () =>
      cancellation.cancel(new ConnectError(formatError(signal?.reason), Code.Canceled, {}, [], signal?.reason));
    if (signal?.aborted) handleAbort();
    signal?.addEventListener("abort", handleAbort);

    const attempts = new Map<number, Promise<AttemptResult<T>>>();
    let previousError: ConnectError | undefined;
    let attemptTime = 0;
    let hasToken = false;
    let [nextIndex, backoffMs, hedgeDelayMs] = [this.#preferredIndex, MIN_BACKOFF_MS, HEDGE_DELAY_MS];
    let hasFailedProbe = false;
    const checkLateness = () => {
      const isLate = deadline - performance.now() < timeoutMs / 2;
      const index = [...attempts.keys()].at(-1);
      if (!isLate || !sendQueryProbe || hasFailedProbe || index === undefined) return isLate;
      if (performance.now() >= this.#nextQueryProbeTime) {
        this.#nextQueryProbeTime = performance.now() + HEDGE_INTERVAL_MS;
        sendQueryProbe(this.endpoints[index] as Endpoint, { timeoutMs: PROBE_TIMEOUT_MS }).catch((error) => {
          hasFailedProbe ||= isTransient(ConnectError.from(error));
        });
      }
      return false;
    };
    try {
      for (let result: AttemptResult<T> | undefined; ; ) {
        let delayMs = hedgeDelayMs;
        if (!result && !this.#admitAttempt([...attempts.keys()], checkLateness())) {
          delayMs = HEDGE_INTERVAL_MS / 2;
        } else if (!result) {
          if (previousError && attempts.size === 0) {
            hasToken = await this.#budget.acquireToken(deadline, cancellation);
            if (!hasToken) throw classifyError(cancellation.reason ?? previousError, true, requestId);
          }
          if (attempts.size > 0) {
            delayMs = hedgeDelayMs *= 2;
            nextIndex = this.#preferredIndex;
            while (attempts.has(nextIndex)) nextIndex = this.#hedgeIndex = this.#getNextIndex(this.#hedgeIndex);
          }
          attemptTime = performance.now();
          attempts.set(nextIndex, this.#runAttempt(nextIndex, sendRequest, cancellation, deadline));
          nextIndex = this.#getNextIndex(nextIndex);
        } else if ("response" in result) {
          this.#budget.recordSuccess();
          return result.response;
        } else {
          const { error, endpointIndex } = result;
          if (isTransient(error) && !signal?.aborted) this.#retireFailingConnection(startTime);
          hasToken &&= !isTransient(error) && error.code !== Code.ResourceExhausted;
          if ((isTransient(error) || error.code === Code.Unauthenticated) && endpointIndex === this.#preferredIndex)
            this.#preferredIndex = this.#getNextIndex(endpointIndex);
          if (attempts.size === 0) delayMs = backoffMs * (0.5 + Math.random() / 2);
          backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
          const mayBeApplied = previousError !== undefined || attempts.size > 0;
          const isRetryable =
            isTransient(error) ||
            (mayBeApplied && error.code === Code.ResourceExhausted) ||
            (attempts.size > 0 && CREDENTIAL_CODES.includes(error.code));
          const hasTime = attempts.size > 0 || performance.now() + delayMs < deadline;
          if (!isRetryable || !hasTime || signal?.aborted)
            throw classifyError(explainTimeout(error, previousError), mayBeApplied, requestId);
          previousError = error;
        }
        const mayStartAttempt =
          attempts.size === 0 || (attempts.size < this.endpoints.length && performance.now() + delayMs < deadline);
        result = await waitForFirst(attempts.values(), mayStartAttempt ? delayMs : undefined);
        if (result && "response" in result)
          this.#recordSuccess(result.endpointIndex, [...attempts.keys()], attemptTime);
        if (result) attempts.delete(result.endpointIndex);
      }
    } finally {
      signal?.removeEventListener("abort", handleAbort);
      if (attempts.size > 0) cancellation.cancel(new ConnectError("the call has ended", Code.Canceled));
      if (hasToken) this.#budget.returnToken();
    }
  }

  /**
   * Takes the endpoints on which the call has unanswered attempts. isLate means that it has used half of its timeout:
   * an endpoint that answers other calls may be cut off from the primary of this one.
   */
  #admitAttempt(pendingIndexes: number[], isLate: boolean): boolean {
    const isOvertaken = (index: number) =>
      performance.now() - (this.#overtakeTimes[index] ?? -Infinity) < HEDGE_DELAY_MS;
    if (pendingIndexes.every((index) => this.#silentIndexes.has(index) || isOvertaken(index))) return true;
    if (
      !pendingIndexes.every((index) => this.#isUnresponsive(index) || isLate) ||
      performance.now() < this.#nextHedgeTime
    )
      return false;
    this.#nextHedgeTime = performance.now() + HEDGE_INTERVAL_MS;
    return true;
  }

  /** Tells an endpoint that is cut off from one with slow calls, by a small read if no other call has succeeded. */
  #isUnresponsive(endpointIndex: number): boolean {
    const now = performance.now();
    if (now - (this.#successTimes[endpointIndex] ?? -Infinity) < HEDGE_DELAY_MS) return false;
    const probeTime = this.#probeTimes.get(endpointIndex);
    if (probeTime !== undefined) return now - probeTime >= PROBE_TIMEOUT_MS;
    this.#probeTimes.set(endpointIndex, now);
    this.sendProbe(this.endpoints[endpointIndex] as Endpoint, { timeoutMs: PROBE_TIMEOUT_MS }).then(
      () => this.#recordResponse(endpointIndex),
      () => {},
    );
    return false;
  }

  /** The only endpoint may be a load balancer, whose node for this connection is cut off from the cluster. */
  #retireFailingConnection(callStartTime: number): void {
    const failingSince = Math.max(callStartTime, this.#successTimes[0] ?? -Infinity, this.#retireTime);
    if (this.endpoints.length > 1 || performance.now() - failingSince < HEDGE_DELAY_MS) return;
    this.#retireTime = performance.now();
    this.endpoints[0]?.connection?.retireSession();
  }

  #recordResponse(endpointIndex: number): void {
    this.#successTimes[endpointIndex] = performance.now();
    this.#probeTimes.delete(endpointIndex);
    this.#silentIndexes.delete(endpointIndex);
  }

  /** attemptIndexes has the endpoints of the call's attempts, in the order of their starts. The last began at attemptTime. */
  #recordSuccess(endpointIndex: number, attemptIndexes: number[], attemptTime: number): void {
    this.#preferredIndex = endpointIndex;
    this.#recordResponse(endpointIndex);
    const isPrompt = endpointIndex === attemptIndexes.at(-1) && performance.now() - attemptTime < HEDGE_INTERVAL_MS;
    for (const index of attemptIndexes.slice(0, attemptIndexes.indexOf(endpointIndex))) {
      if (this.#probeTimes.has(index)) this.#silentIndexes.add(index);
      if (isPrompt) this.#overtakeTimes[index] = performance.now();
    }
  }

  #getNextIndex(endpointIndex: number): number {
    return (endpointIndex + 1) % this.endpoints.length;
  }

  async #runAttempt<T>(
    endpointIndex: number,
    sendRequest: (endpoint: Endpoint, options: AttemptOptions) => Promise<T>,
    cancellation: Cancellation,
    deadline: number,
  ): Promise<AttemptResult<T>> {
    const endpoint = this.endpoints[endpointIndex] as Endpoint;
    const { window } = endpoint;
    if (!window.tryAcquireSlot(deadline - performance.now()) && !(await window.waitForSlot(deadline, cancellation))) {
      const message = "not sent: the network to the node is congested";
      const refusal = new ConnectError(message, Code.ResourceExhausted, { [OUTCOME_HEADER]: "attempt-not-applied" });
      return { endpointIndex, error: cancellation.reason ?? refusal };
    }
    const timeoutMs = Math.min(Math.max(Math.ceil(deadline - performance.now()), 1), MAX_ATTEMPT_TIMEOUT_MS);
    try {
      return { endpointIndex, response: await sendRequest(endpoint, { cancellation, timeoutMs }) };
    } catch (thrown) {
      return { endpointIndex, error: ConnectError.from(thrown) };
    } finally {
      window.releaseSlot();
    }
  }
}
