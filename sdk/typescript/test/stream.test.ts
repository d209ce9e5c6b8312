import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerHttp2Stream } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { create, fromBinary } from "@bufbuild/protobuf";
import { RegistrationSchema, WorkerBatchSchema } from "../src/gen/keelson/v1/worker_pb.js";
import { Stream } from "../src/stream.js";

test("a stream sends an empty batch while it receives an incomplete one", async (context) => {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const stream = new Stream(`127.0.0.1:${(server.address() as AddressInfo).port}`, {}, create(RegistrationSchema));
  const closed = assert.rejects(stream.receiveBatches().next());
  const [remote] = (await once(server, "stream")) as [ServerHttp2Stream];
  remote.on("error", () => {});
  await once(remote, "data");
  remote.respond({ "content-type": "application/grpc+proto" });
  // The gRPC header of a message of 1 MiB.
  remote.write(new Uint8Array([0, 0, 16, 0, 0]));
  const writer = setInterval(() => remote.write(new Uint8Array(1)), 50);
  context.after(async () => {
    clearInterval(writer);
    stream.close();
    server.close();
    await closed;
  });
  const [data] = await once(remote, "data", { signal: AbortSignal.timeout(10_000) });
  const batch = fromBinary(WorkerBatchSchema, data.subarray(5, 5 + data.readUInt32BE(1)));
  assert.ok(batch.clockUs > 0);
  assert.deepEqual(batch, create(WorkerBatchSchema, { clockUs: batch.clockUs }));
});

test("a stream detects a stall of the event loop just before its end", async (context) => {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close());
  const stream = new Stream(`127.0.0.1:${(server.address() as AddressInfo).port}`, {}, create(RegistrationSchema));
  const closed = assert.rejects(stream.receiveBatches().next());
  const [remote] = (await once(server, "stream")) as [ServerHttp2Stream];
  remote.on("error", () => {});
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 700);
  stream.close();
  await closed;
  assert.ok(stream.longestStallMs >= 600, `${stream.longestStallMs} ms`);
});
