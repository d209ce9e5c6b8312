// The client's gRPC requests, directly on node:http2. Connect's transport, which the worker's stream uses, takes several
// times the CPU time of a request itself (journal/typescript-client-cost.md).

import { constants, type IncomingHttpHeaders } from "node:http2";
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

export function makeTimeoutError(): ConnectError {
  return new ConnectError("the operation timed out", Code.DeadlineExceeded);
}

/** Is sendRequest for a method with one response. */
export async function sendUnaryRequest(
  connection: Connection,
  path: string,
  request: Uint8Array | string,
  options: AttemptOptions,
): Promise<Uint8Array> {
  const responses: Uint8Array[] = [];
  await sendRequest(connection, path, request, options, (response) => responses.push(response));
  if (responses.length === 1) return responses[0] as Uint8Array;
  throw new ConnectError(`the server has sent ${responses.length} responses, expected 1`, Code.Internal);
}

/** Sends a string as JSON, and bytes as binary protobuf. It resolves on the status OK, or rejects with a ConnectError. */
export function sendRequest(
  connection: Connection,
  path: string,
  request: Uint8Array | string,
  { timeoutMs, cancellation }: AttemptOptions,
  handleResponse: (response: Uint8Array) => void,
): Promise<void> {
  return new Promise((resolve, reject) => {
    if (cancellation?.reason) throw cancellation.reason;
    const stream = connection.openStream({
      ":method": "POST",
      ":path": path,
      "content-type": typeof request === "string" ? "application/grpc+json" : "application/grpc+proto",
      te: "trailers",
      "grpc-timeout": `${timeoutMs}m`,
    });
    const reader = new MessageReader(handleResponse);
    let headers: IncomingHttpHeaders | undefined;
    let trailers: IncomingHttpHeaders | undefined;
    let failure: Error | undefined;
    let hasEnded = false;
    const finish = (error?: unknown) => {
      if (hasEnded) return;
      hasEnded = true;
      clearTimeout(timer);
      cancellation?.removeListener(finish);
      if (error === undefined) return resolve();
      reject(ConnectError.from(error, Code.Internal));
      stream.close(constants.NGHTTP2_CANCEL);
    };
    const checkStatus = () => {
      if (hasEnded) return;
      try {
        if (trailers?.["grpc-status"] !== "0") throwFailure(headers, trailers, failure, stream.rstCode);
        finish();
      } catch (error) {
        finish(error);
      }
    };
    const timer = setTimeout(() => finish(makeTimeoutError()), timeoutMs);
    cancellation?.addListener(finish);
    stream.on("response", (received) => {
      headers = received;
      // The body of a proxy's error page has no messages.
      const isGrpc = received[":status"] === 200 && received["content-type"]?.startsWith("application/grpc");
      if (!isGrpc || received["grpc-status"]) checkStatus();
    });
    stream.on("trailers", (received) => {
      trailers = received;
    });
    stream.on("data", (chunk: Buffer) => {
      connection.recordProgress();
      try {
        if (!hasEnded) reader.addChunk(chunk);
      } catch (error) {
        finish(error);
      }
    });
    stream.on("error", (error) => {
      failure = error;
    });
    // A server can refuse a request before it has read it, and the stream then stays open. After a failure, "end" can
    // precede the error.
    stream.on("end", () => trailers && checkStatus());
    stream.on("close", checkStatus);
    stream.end(addPrefix(request));
  });
}

/** Splits a response body into messages. */
class MessageReader {
  #chunks: Buffer[] = [];
  #byteCount = 0;
  /** The size at which the chunks hold the next prefix, or the next message. */
  #requiredBytes = PREFIX_BYTES;

  constructor(private readonly handleMessage: (message: Uint8Array) => void) {}

  addChunk(chunk: Buffer): void {
    this.#chunks.push(chunk);
    this.#byteCount += chunk.length;
    if (this.#byteCount < this.#requiredBytes) return;
    let rest = this.#chunks.length === 1 ? chunk : Buffer.concat(this.#chunks);
    for (;;) {
      this.#requiredBytes = PREFIX_BYTES + (rest.length < PREFIX_BYTES ? 0 : rest.readUInt32BE(1));
      if (rest.length < this.#requiredBytes) break;
      if (rest[0] !== 0) throw new ConnectError("the response is compressed", Code.Internal);
      this.handleMessage(rest.subarray(PREFIX_BYTES, this.#requiredBytes));
      rest = rest.subarray(this.#requiredBytes);
    }
    this.#chunks = rest.length > 0 ? [rest] : [];
    this.#byteCount = rest.length;
  }
}

function addPrefix(message: Uint8Array | string): Buffer {
  const length = Buffer.byteLength(message);
  const body = Buffer.allocUnsafe(PREFIX_BYTES + length);
  body.writeUInt32BE(length, body.writeUInt8(0));
  if (typeof message === "string") body.write(message, PREFIX_BYTES);
  else body.set(message, PREFIX_BYTES);
  return body;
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
