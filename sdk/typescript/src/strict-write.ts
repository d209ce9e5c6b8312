import { create, type JsonObject, type MessageInitShape, toJson } from "@bufbuild/protobuf";
import type { Connection } from "./connection.js";
import {
  type Mutation,
  MutationSchema,
  PutSchema,
  StoreService,
  WriteRequestSchema,
  type WriteResponse,
} from "./gen/keelson/v1/store_pb.js";
import type { AttemptOptions } from "./grpc.js";
import { invokeWithJson, type Stub } from "./stub.js";

const MAX_BODY_BYTES = (8 << 20) - 1024;

/** The library's base64 would block the event loop for 140 ms for each MiB. */
function convertMutation(mutation: Mutation): JsonObject {
  if (mutation.operation.case !== "put") return toJson(MutationSchema, mutation) as JsonObject;
  const put = mutation.operation.value;
  const fields = toJson(PutSchema, { ...put, value: new Uint8Array() }) as JsonObject;
  return { put: { ...fields, value: Buffer.from(put.value).toString("base64") } };
}

/** Returns a function that sends a write as JSON, which an earlier release refuses for an expiry, unless that is too large. */
export function prepareStrictWrite(
  fields: MessageInitShape<typeof WriteRequestSchema>,
): (
  stubs: { connection: Connection; store: Stub<typeof StoreService> },
  options: AttemptOptions,
) => Promise<WriteResponse> {
  const request = create(WriteRequestSchema, fields);
  const json = toJson(WriteRequestSchema, { ...request, mutations: [] }) as JsonObject;
  json.mutations = request.mutations.map(convertMutation);
  const text = JSON.stringify(json);
  if (Buffer.byteLength(text) > MAX_BODY_BYTES) return ({ store }, options) => store.write(request, options);
  return ({ connection }, options) => invokeWithJson(connection, StoreService.method.write, text, options);
}
