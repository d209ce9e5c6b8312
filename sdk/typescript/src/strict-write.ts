import { create, fromJson, type JsonObject, type MessageInitShape, toJson } from "@bufbuild/protobuf";
import { StructSchema } from "@bufbuild/protobuf/wkt";
import type { CallOptions } from "@connectrpc/connect";
import type { Connection } from "./connection.js";
import {
  type Mutation,
  MutationSchema,
  PutSchema,
  StoreService,
  WriteRequestSchema,
  type WriteResponse,
} from "./gen/keelson/v1/store_pb.js";

const MAX_BODY_BYTES = (8 << 20) - 1024;

/** Write, with a request that is already JSON. */
const JSON_WRITE_METHOD = { ...StoreService.method.write, input: StructSchema };

/** The library's base64 would block the event loop for 140 ms for each MiB. */
function convertMutation(mutation: Mutation): JsonObject {
  if (mutation.operation.case !== "put") return toJson(MutationSchema, mutation) as JsonObject;
  const put = mutation.operation.value;
  const fields = toJson(PutSchema, { ...put, value: new Uint8Array() }) as JsonObject;
  return { put: { ...fields, value: Buffer.from(put.value).toString("base64") } };
}

/** Returns a function that sends a write over Connection.strictTransport, unless its JSON is too large. */
export function prepareStrictWrite(
  fields: MessageInitShape<typeof WriteRequestSchema>,
): (connection: Connection, options: CallOptions) => Promise<WriteResponse> {
  const request = create(WriteRequestSchema, fields);
  const json = toJson(WriteRequestSchema, { ...request, mutations: [] }) as JsonObject;
  json.mutations = request.mutations.map(convertMutation);
  const body = Buffer.byteLength(JSON.stringify(json)) <= MAX_BODY_BYTES ? fromJson(StructSchema, json) : undefined;
  return async ({ transport, strictTransport }, { signal, timeoutMs }) => {
    const response = body
      ? strictTransport.unary(JSON_WRITE_METHOD, signal, timeoutMs, undefined, body)
      : transport.unary(StoreService.method.write, signal, timeoutMs, undefined, request);
    return (await response).message;
  };
}
