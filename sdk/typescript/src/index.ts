export { Code, ConnectError } from "@connectrpc/connect";
export {
  Client,
  type ClientOptions,
  type MessageOptions,
  type WorkflowCallOptions,
  type WriteOptions,
} from "./client.js";
export type { ConnectionOptions } from "./connection.js";
export type { Metadata, Value } from "./encoding.js";
export { FencedError } from "./executor.js";
export type { Item } from "./gen/keelson/v1/store_pb.js";
export {
  type DescribeResponse,
  type HistoryStep,
  StepCause,
  WorkflowStatus,
  type WorkflowSummary,
} from "./gen/keelson/v1/workflow_pb.js";
export { OutcomeUnknownError, type RequestOptions } from "./invoker.js";
export type { Condition, ExpiryOptions, Mutation, ScanOptions } from "./items.js";
export { PermanentError, type Reply, type ReplyHandler, type ReplyOptions } from "./request.js";
export type { Step } from "./step.js";
export { RegistrationError } from "./stream.js";
export { type Change, type ChangeMutation, isChangeAfter, type Subscription } from "./subscription.js";
export { runWorker, type WorkerOptions } from "./worker.js";
export {
  declareWorkflow,
  defineWorkflow,
  type Handler,
  type Resident,
  type Sink,
  type SinkEffect,
  type Workflow,
  type WorkflowReference,
} from "./workflow.js";
