import { create } from "@bufbuild/protobuf";
import { checkStrings, MAX_DELAY_MS } from "./encoding.js";
import { type ReplyTarget, ReplyTargetSchema } from "./gen/keelson/v1/worker_pb.js";
import { type Reply as ReplyMessage, ReplyStatus } from "./gen/keelson/v1/workflow_pb.js";
import { decodeJson, encodeJson } from "./json.js";
import type { Step } from "./step.js";
import type { AnyWorkflow } from "./workflow.js";

const MAX_OUTPUT_BYTES = 1 << 20;

/** Thrown by a sink, it ends a request as "failed", without a retry. An effect of `emit` is retried after any error. */
export class PermanentError extends Error {
  override name = "PermanentError";
}

export interface ReplyOptions {
  /** A key of the workflow's `replies`. */
  replyMethod: string;
  /** It starts at `step.time`, and no attempt starts after it. */
  timeoutMs: number;
  /** `Reply.name` repeats it. */
  name?: string;
}

/** The end of a request. After "timed_out" its outcome is unknown: an attempt may have succeeded, or may still succeed. */
export type Reply<Output> = {
  name: string;
  /** The key that a sink has received with each attempt. */
  idempotencyKey: string;
  /** The sink, or else the workflow, that was asked. The others are empty. */
  sink: string;
  workflowType: string;
  workflowId: string;
  /** The number of the workflow's other requests whose reply steps have not committed. */
  pendingCount: number;
} & ({ status: "ok"; output: Output } | { status: "failed"; error: string } | { status: "timed_out" });

/** Runs the reply step of a request. If it throws, it is retried like the handler of a message. */
export type ReplyHandler<State, Output = never> = (step: Step<State>, reply: Reply<Output>) => unknown;

export function encodeReplyTarget({ replyMethod, timeoutMs, name = "" }: ReplyOptions): ReplyTarget {
  if (!(typeof timeoutMs === "number" && timeoutMs > 0 && timeoutMs <= MAX_DELAY_MS))
    throw new RangeError(`timeoutMs is ${timeoutMs}; it must be positive, and the limit is 100 years`);
  checkStrings({ replyMethod, name });
  return create(ReplyTargetSchema, { name, method: replyMethod, timeoutMs: BigInt(Math.ceil(timeoutMs)) });
}

export function getReplyHandler({ name, replies = {} }: AnyWorkflow, method: string): ReplyHandler<unknown> {
  const handler = Object.hasOwn(replies, method) ? replies[method] : undefined;
  if (!handler) throw new Error(`workflow type "${name}" has no reply handler "${method}"`);
  return handler;
}

export function decodeReply(reply: ReplyMessage, output: Uint8Array): Reply<never> {
  const { name, idempotencyKey, sink, workflowType, workflowId, pendingCount } = reply;
  const common = { name, idempotencyKey, sink, workflowType, workflowId, pendingCount };
  switch (reply.status) {
    case ReplyStatus.OK:
      return { ...common, status: "ok", output: decodeJson<never>("output", output) };
    case ReplyStatus.FAILED:
      return { ...common, status: "failed", error: reply.error };
    default:
      return { ...common, status: "timed_out" };
  }
}

/** Encodes the result of a sink. */
export function encodeOutput(output: unknown): Uint8Array {
  const encoded = encodeJson("output", output);
  if (encoded.length > MAX_OUTPUT_BYTES)
    throw new RangeError(`the sink's output has ${encoded.length} bytes; the limit is ${MAX_OUTPUT_BYTES} bytes`);
  return encoded;
}
