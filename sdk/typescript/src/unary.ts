// Unary gRPC calls directly on node:http2. Connect's transport, which the worker's stream uses, takes several times the CPU
// time of the call itself (journal/typescript-client-cost.md).

import { constants, type IncomingHttpHeaders } from "node:http2";
import {
  create,
  type DescMessage,
  type DescMethodUnary,
  type DescService,
  fromBinary,
  fromJsonString,
  type MessageInitShape,
  type MessageShape,
  toBinary,
  toJsonString,
} from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { validateResponse, validateTrailer } from "@connectrpc/connect/protocol-grpc";
import type { Cancellation } from "./cancellation.js";
import type { Connection } from "./connection.js";

/** A flag byte and the length precede a message. */
const PREFIX_BYTES = 5;

export interface AttemptOptions {
  /** An integer with at most 8 digits. */
  timeoutMs: number;
  cancellation?: Cancellation;
}

export type Stub<Service extends DescService> = {
  [Name in keyof Service["method"]]: Service["method"][Name] extends DescMethodUnary<infer Input, infer Output>
    ? (request: MessageInitShape<Input>, options: AttemptOptions) => Promise<MessageShape<Output>>
    : never;
};

/** With "json", an earlier release refuses a field that it does not know. It would ignore that field in protobuf. */
export function createStub<Service extends DescService>(
  service: Service,
  connection: Connection,
  format: "proto" | "json" = "proto",
): Stub<Service> {
  const entries = service.methods.map((method) => {
    const send = prepareMethod(method as DescMethodUnary, connection, format);
    const invoke = (request: MessageInitShape<DescMessage>, options: AttemptOptions) => {
      const message = create(method.input, request);
      return send(format === "json" ? toJsonString(method.input, message) : toBinary(method.input, message), options);
    };
    return [method.localName, invoke];
  });
  return Object.fromEntries(entries);
}

/** Returns a function that sends an encoded request. It rejects with a ConnectError. */
export function prepareMethod<Output extends DescMessage>(
  method: DescMethodUnary<DescMessage, Output>,
  connection: Connection,
  format: "proto" | "json",
): (request: Uint8Array | string, options: AttemptOptions) => Promise<MessageShape<Output>> {
  const path = `/${method.parent.typeName}/${method.name}`;
  const contentType = `application/grpc+${format}`;
  const decode = (message: Buffer) =>
    format === "json"
      ? fromJsonString(method.output, message.toString(), { ignoreUnknownFields: true })
      : // The copy makes each value a plain Uint8Array that does not retain the socket's buffer.
        fromBinary(method.output, new Uint8Array(message));

  return (request, { timeoutMs, cancellation }) =>
    new Promise((resolve, reject) => {
      if (cancellation?.reason) throw cancellation.reason;
      const stream = connection.openStream({
        ":method": "POST",
        ":path": path,
        "content-type": contentType,
        te: "trailers",
        "grpc-timeout": `${timeoutMs}m`,
      });
      const chunks: Buffer[] = [];
      let headers: IncomingHttpHeaders | undefined;
      let trailers: IncomingHttpHeaders | undefined;
      let failure: Error | undefined;
      const finish = () => {
        clearTimeout(timer);
        cancellation?.removeListener(abandon);
      };
      const abandon = (reason: unknown) => {
        finish();
        reject(ConnectError.from(reason, Code.Internal));
        stream.close(constants.NGHTTP2_CANCEL);
      };
      const timer = setTimeout(expireCall, timeoutMs, abandon);
      cancellation?.addListener(abandon);
      stream.on("response", (received) => {
        headers = received;
      });
      stream.on("trailers", (received) => {
        trailers = received;
      });
      stream.on("data", (chunk: Buffer) => {
        connection.recordProgress();
        chunks.push(chunk);
      });
      stream.on("error", (error) => {
        failure = error;
      });
      let isRead = false;
      const readResponse = () => {
        if (isRead) return;
        isRead = true;
        try {
          if (trailers?.["grpc-status"] !== "0") throwFailure(headers, trailers, failure, stream.rstCode);
          resolve(decode(readMessage(chunks)));
          finish();
        } catch (error) {
          abandon(error);
        }
      };
      // A server can refuse a request before it has read it, and the stream then stays open. After a failure, "end"
      // can precede the error.
      stream.on("end", () => headers && readResponse());
      stream.on("close", readResponse);
      stream.end(addPrefix(request));
    });
}

function expireCall(abandon: (reason: ConnectError) => void): void {
  abandon(new ConnectError("the operation timed out", Code.DeadlineExceeded));
}

function addPrefix(message: Uint8Array | string): Buffer {
  const length = Buffer.byteLength(message);
  const body = Buffer.allocUnsafe(PREFIX_BYTES + length);
  body.writeUInt32BE(length, body.writeUInt8(0));
  if (typeof message === "string") body.write(message, PREFIX_BYTES);
  else body.set(message, PREFIX_BYTES);
  return body;
}

function readMessage(chunks: Buffer[]): Buffer {
  const body = chunks.length === 1 ? (chunks[0] as Buffer) : Buffer.concat(chunks);
  if (body.length < PREFIX_BYTES || body[0] !== 0 || body.readUInt32BE(1) !== body.length - PREFIX_BYTES)
    throw new ConnectError(`the response of ${body.length} bytes is not one uncompressed message`, Code.Internal);
  return body.subarray(PREFIX_BYTES);
}

function convertHeaders(received: IncomingHttpHeaders = {}): Headers {
  const headers = new Headers();
  for (const [name, values = []] of Object.entries(received))
    if (!name.startsWith(":")) for (const value of [values].flat()) headers.append(name, value);
  return headers;
}

/** Takes a response that lacks the status OK in its trailers. */
function throwFailure(
  headers: IncomingHttpHeaders | undefined,
  trailers: IncomingHttpHeaders | undefined,
  cause: Error | undefined,
  resetCode: number | undefined,
): never {
  if (headers) {
    const { headerError } = validateResponse(Number(headers[":status"]), convertHeaders(headers));
    if (headerError) throw headerError;
    if (trailers) validateTrailer(convertHeaders(trailers), convertHeaders(headers));
  }
  const message = cause?.message ?? `the stream has ended without a status, with the HTTP/2 code ${resetCode}`;
  throw new ConnectError(message, Code.Unavailable, {}, [], cause);
}
