import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { ConnectRouter } from "@connectrpc/connect";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { type BatchedCall, BatchService } from "../src/gen/keelson/v1/batch_pb.js";
import { StoreService, WriteRequestSchema, WriteResponseSchema } from "../src/gen/keelson/v1/store_pb.js";
import { Client, Code, ConnectError, OutcomeUnknownError } from "../src/index.js";

async function startServer(context: TestContext, routes: (router: ConnectRouter) => void): Promise<Client> {
  const server = createServer(connectNodeAdapter({ routes }));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client({ endpoints: [`127.0.0.1:${(server.address() as AddressInfo).port}`], timeoutMs: 120_000 });
  context.after(() => {
    client.close();
    server.close();
  });
  return client;
}

function decodeWrite({ request }: BatchedCall) {
  return fromBinary(WriteRequestSchema, request);
}

/** The version of a write is its partition key. */
function answerWrite(calls: BatchedCall[], index: number) {
  const version = BigInt(decodeWrite(calls[index] as BatchedCall).partitionKey);
  return { index, response: toBinary(WriteResponseSchema, create(WriteResponseSchema, { version })) };
}

test("concurrent calls share requests within the node's limits, and get their own results", async (context) => {
  const batches: BatchedCall[][] = [];
  const client = await startServer(context, (router) =>
    router.rpc(BatchService.method.execute, async function* ({ calls }) {
      batches.push(calls);
      for (let index = calls.length - 1; index >= 0; index--) yield { results: [answerWrite(calls, index)] };
    }),
  );
  const versions = Array.from({ length: 228 }, (_, index) => BigInt(index));
  const puts = versions.map((version) => client.put(String(version), "", "x".repeat(version < 128n ? 1 : 8000)));
  assert.deepEqual(await Promise.all(puts), versions);
  assert.deepEqual(
    batches.map((calls) => calls.length).sort((a, b) => a - b),
    [15, 17, 17, 17, 17, 17, 128],
  );
});

test("a failed batch repeats only its unanswered calls, with their request IDs", async (context) => {
  const batches: string[][] = [];
  const client = await startServer(context, (router) =>
    router
      .rpc(BatchService.method.execute, async function* ({ calls }) {
        batches.push(calls.map((call) => decodeWrite(call).requestId));
        const refusal = { index: 1, code: Code.FailedPrecondition, outcome: "not-applied" };
        yield { results: [answerWrite(calls, 0), refusal, { index: 2, code: Code.DataLoss, outcome: "unknown" }] };
        throw new ConnectError("from a proxy", Code.FailedPrecondition);
      })
      .rpc(StoreService.method.write, ({ requestId }) => ({ version: BigInt(batches.push([requestId])) })),
  );
  const [answered, refused, unknown, repeated] = ["1", "2", "3", "4"].map((key) => client.put(key, "", ""));
  const isRefusal = (error: ConnectError) =>
    error.code === Code.FailedPrecondition && !(error instanceof OutcomeUnknownError);
  await Promise.all([
    assert.rejects(refused as Promise<bigint>, isRefusal),
    assert.rejects(unknown as Promise<bigint>, OutcomeUnknownError),
  ]);
  assert.deepEqual([await answered, await repeated], [1n, 2n]);
  assert.deepEqual(batches[1], batches[0]?.slice(3));
});

test("an abort ends only its call, and the last one ends the batch", async (context) => {
  const [first, last, batchEnd] = [new AbortController(), new AbortController(), new EventTarget()];
  const client = await startServer(context, (router) =>
    router.rpc(BatchService.method.execute, async function* ({ calls }, { signal }) {
      signal.addEventListener("abort", () => batchEnd.dispatchEvent(new Event("end")));
      first.abort();
      yield { results: [answerWrite(calls, 1)] };
      await once(signal, "abort");
    }),
  );
  const hasEnded = once(batchEnd, "end");
  const aborted = assert.rejects(client.put("1", "", "", { signal: first.signal }), OutcomeUnknownError);
  const answered = client.put("2", "", "");
  const abortedLast = assert.rejects(client.put("3", "", "", { signal: last.signal }), OutcomeUnknownError);
  assert.equal(await answered, 2n);
  last.abort();
  await Promise.all([aborted, abortedLast, hasEnded]);
});

test("calls go alone to a node that has no batches, and its refusal stays a refusal", async (context) => {
  const client = await startServer(context, (router) =>
    router.rpc(StoreService.method.write, () => {
      throw new ConnectError("scripted", Code.InvalidArgument, { "keelson-outcome": "not-applied" });
    }),
  );
  await Promise.all(["1", "2"].map((key) => assert.rejects(client.put(key, "", ""), { code: Code.InvalidArgument })));
});
