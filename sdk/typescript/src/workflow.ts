import type { Metadata } from "./encoding.js";
import type { ReplyHandler } from "./request.js";
import type { Step } from "./step.js";

/** Runs one step. It may run more than once, and only one run commits: act on the outside through `step.emit`. */
export type Handler<State, Input = never, Output = unknown> = (
  step: Step<State>,
  input: Input,
) => Output | Promise<Output>;

export type Handlers<State> = Record<string, Handler<State>>;

/** What the `run` function of a resident workflow can do. */
export interface Resident<State> {
  readonly id: string;
  readonly activationNumber: bigint;
  /** Aborts when the activation is fenced or the worker stops. */
  readonly signal: AbortSignal;
  /** Runs handler as one step, possibly more than once, and returns the result of the run that committed. */
  commitStep<T>(handler: (step: Step<State>) => T | Promise<T>): Promise<T>;
}

export interface Workflow<State, Methods extends Handlers<State> = Handlers<State>> {
  /** The workflow type. */
  name: string;
  /**
   * Returns the state of a new workflow, and so the default of each field that a stored state lacks. It runs for every
   * step. State, inputs and outputs are JSON.
   */
  createState: () => State;
  methods: Methods;
  /** The handlers of the replies to `step.requestSink` and `step.requestWorkflow`. No call, message or timer can run one. */
  replies?: Record<string, ReplyHandler<State>>;
  /** The node fences a handler after this time. The default is 30,000. */
  handlerTimeoutMs?: number;
  /** The node parks a workflow after this many consecutive failures. The default is 10. */
  maxAttempts?: number;
  /** Makes the type resident. It starts on each activation, and the workflow completes when it returns. */
  run?: (resident: Resident<State>) => Promise<void>;
  /** Resident workflows that the cluster creates unless they exist, in the first of the worker's tables. */
  residentIds?: string[];
}

// biome-ignore lint/suspicious/noExplicitAny: State is invariant, so only "any" admits workflows of every state type.
export type AnyWorkflow = Workflow<any>;

/** Returns workflow, with the types of its state, inputs and outputs inferred. */
export function defineWorkflow<State, Methods extends Handlers<State>>(
  workflow: Workflow<State, Methods>,
): Workflow<State, Methods> {
  return workflow;
}

/** What a caller needs of a workflow type. Every Workflow is one. */
export interface WorkflowReference<Methods = Record<string, (step: never, input: never) => unknown>> {
  name: string;
  /** Only its type is used. */
  methods?: Methods;
}

/** Declares the methods of a workflow type that is implemented elsewhere, such as in Go. */
export function declareWorkflow<Signatures extends Record<keyof Signatures, (input: never) => unknown>>(
  name: string,
): WorkflowReference<{
  [Name in keyof Signatures]: (step: never, input: Parameters<Signatures[Name]>[0]) => ReturnType<Signatures[Name]>;
}> {
  return { name };
}

type MethodsOf<W extends WorkflowReference> = NonNullable<W["methods"]>;

export type MethodName<W extends WorkflowReference> = keyof MethodsOf<W> & string;

export type InputOf<W extends WorkflowReference, M extends MethodName<W>> = Parameters<MethodsOf<W>[M]>[1];

export type OutputOf<W extends WorkflowReference, M extends MethodName<W>> = Awaited<ReturnType<MethodsOf<W>[M]>>;

/** A committed effect. */
export interface SinkEffect<Payload> {
  /** The same on every attempt, and different for every other effect that does not share its business key. */
  idempotencyKey: string;
  workflowType: string;
  workflowId: string;
  table: string;
  payload: Payload;
  /** The number of consecutive failed attempts that the node has recorded before this one. */
  failureCount: number;
  /** That of the step that emitted the effect. */
  metadata: Metadata;
}

/**
 * Receives effects at least once, in order for each workflow. If it throws, the delivery is repeated. For a request, its
 * result is the reply's output, a PermanentError ends the attempts, and signal aborts at the timeout.
 */
export type Sink<Payload = never> = (effect: SinkEffect<Payload>, signal: AbortSignal) => unknown;
