import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { HandlerContext } from "@connectrpc/connect";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { StoreService } from "../src/gen/keelson/v1/store_pb.js";
import { WorkflowService } from "../src/gen/keelson/v1/workflow_pb.js";
import { Client, Code, ConnectError, declareWorkflow, OutcomeUnknownError } from "../src/index.js";
import { Invoker } from "../src/invoker.js";
import { CallWindow } from "../src/window.js";
import { waitUntil } from "./cluster.js";

/** A bare code is the error of a node. */
type Answer =
  | Code
  | { proxyCode: Code }
  | { deliveryCode: Code }
  | { unknownCode: Code }
  | { delayMs: number }
  | "reset"
  | "success";

/** Starts servers that together give answers in order and repeat the last, and returns a client of them. */
async function startScriptedServer(context: TestContext, answers: Answer[], serverCount = 1, answersProbes = false) {
  const requestIds: string[] = [];
  const serverIndexes: number[] = [];
  const contentTypes: unknown[] = [];
  const endpoints: string[] = [];
  for (let serverIndex = 0; serverIndex < serverCount; serverIndex++) {
    let resetConnection = () => {};
    const answerRequest = async ({ requestId }: { requestId: string }, { requestHeader, signal }: HandlerContext) => {
      const answer = answers[Math.min(requestIds.push(requestId), answers.length) - 1];
      serverIndexes.push(serverIndex);
      contentTypes.push(requestHeader.get("content-type"));
      if (answer === "reset") resetConnection();
      if (typeof answer === "number") throw new ConnectError("scripted", answer, { "keelson-outcome": "not-applied" });
      if (typeof answer === "object") {
        if ("deliveryCode" in answer)
          throw new ConnectError("scripted", answer.deliveryCode, { "keelson-outcome": "attempt-not-applied" });
        if ("unknownCode" in answer)
          throw new ConnectError("scripted", answer.unknownCode, { "keelson-outcome": "unknown" });
        if ("proxyCode" in answer) throw new ConnectError("from a proxy", answer.proxyCode);
        await sleep(answer.delayMs, undefined, { signal });
      }
      return { version: 7n, output: new TextEncoder().encode("9007199254740993") };
    };
    const server = createServer(
      connectNodeAdapter({
        routes: (router) =>
          router
            .rpc(StoreService.method.get, (_, { signal }) => sleep(answersProbes ? 0 : 60_000, {}, { signal }))
            .rpc(StoreService.method.write, answerRequest)
            .rpc(WorkflowService.method.call, answerRequest)
            .rpc(WorkflowService.method.cancel, (...args) => answerRequest(...args).then(() => ({}))),
      }),
    );
    server.on("session", (session) => {
      resetConnection = () => session.destroy();
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    endpoints.push(`127.0.0.1:${(server.address() as AddressInfo).port}`);
    context.after(() => void server.close());
  }
  const client = new Client({ endpoints });
  context.after(() => client.close());
  return { client, endpoints, requestIds, serverIndexes, contentTypes };
}

test("every attempt of a write has the same request ID", async (context) => {
  const { client, requestIds } = await startScriptedServer(context, [
    "reset",
    Code.Unavailable,
    Code.ResourceExhausted,
    "success",
  ]);
  assert.equal(await client.put("key", "", "value"), 7n);
  assert.deepEqual(requestIds, Array(4).fill(requestIds[0]));
  assert.ok(requestIds[0]);
});

test("a refusal of the first attempt is returned as it is", async (context) => {
  const { client, requestIds } = await startScriptedServer(context, [Code.ResourceExhausted]);
  await assert.rejects(
    client.put("key", "", "value"),
    (error: ConnectError) => error.code === Code.ResourceExhausted && !(error instanceof OutcomeUnknownError),
  );
  assert.equal(requestIds.length, 1);
});

test("a refusal of one delivery is an unknown outcome that keeps its code", async (context) => {
  const { client, requestIds } = await startScriptedServer(context, [{ deliveryCode: Code.ResourceExhausted }]);
  await assert.rejects(
    client.put("key", "", "value"),
    (error) => error instanceof OutcomeUnknownError && error.code === Code.ResourceExhausted,
  );
  assert.equal(requestIds.length, 1);
});

test("a refusal after an unknown outcome is an unknown outcome", async (context) => {
  const { client } = await startScriptedServer(context, ["reset", Code.InvalidArgument]);
  await assert.rejects(
    client.put("key", "", "value", { requestId: "r1" }),
    (error) => error instanceof OutcomeUnknownError && error.requestId === "r1" && error.code === Code.Unavailable,
  );
});

test("a failed condition is the logged result also after an unknown outcome", async (context) => {
  const { client } = await startScriptedServer(context, ["reset", Code.FailedPrecondition]);
  await assert.rejects(client.put("key", "", "value"), { code: Code.FailedPrecondition });
});

test("an error of a proxy is an unknown outcome, whatever its code", async (context) => {
  for (const proxyCode of [
    Code.Internal,
    Code.Unknown,
    Code.ResourceExhausted,
    Code.FailedPrecondition,
    Code.NotFound,
  ]) {
    const { client, requestIds } = await startScriptedServer(context, [{ proxyCode }, "success"]);
    assert.equal(await client.put("key", "", "value"), 7n);
    assert.deepEqual(requestIds, Array(2).fill(requestIds[0]));
  }
  for (const proxyCode of [Code.FailedPrecondition, Code.PermissionDenied]) {
    const { client } = await startScriptedServer(context, [{ proxyCode }]);
    await assert.rejects(client.put("key", "", "value", { timeoutMs: 500 }), OutcomeUnknownError);
  }
});

test("retries end at the deadline", async (context) => {
  const { client } = await startScriptedServer(context, [Code.Unavailable]);
  await assert.rejects(client.put("key", "", "value", { timeoutMs: 100 }), OutcomeUnknownError);
});

test("an unknown outcome is a ConnectError", async (context) => {
  const { client } = await startScriptedServer(context, [Code.Unavailable]);
  await assert.rejects(
    client.put("key", "", "value", { timeoutMs: 100 }),
    (error) => error instanceof ConnectError && ConnectError.from(error) instanceof OutcomeUnknownError,
  );
});

test("invalid options are refused", () => {
  assert.throws(() => new Client({ endpoints: ["http://127.0.0.1:0"] }), /is not HOST:PORT/);
  assert.throws(() => new Client({ endpoints: ["127.0.0.1:0"], token: "secret" }), /requires tls/);
});

test("the reason of an abort is not the result of the call", async (context) => {
  const { client, requestIds } = await startScriptedServer(context, [{ delayMs: 60_000 }]);
  const controller = new AbortController();
  const put = client.put("key", "", "value", { signal: controller.signal });
  await waitUntil("the server has the request", () => requestIds.length > 0);
  controller.abort(new ConnectError("of another call", Code.FailedPrecondition, { "keelson-outcome": "not-applied" }));
  await assert.rejects(put, OutcomeUnknownError);
});

test("an applied request without a usable reply is never reported as not applied", async (context) => {
  const { client } = await startScriptedServer(context, ["success", { unknownCode: Code.AlreadyExists }]);
  const workflow = declareWorkflow<{ charge(input: number): number }>("shipment");
  for (const message of [/has committed.*JavaScript rounds/, /scripted/]) {
    await assert.rejects(client.call(workflow, "id", "charge", 1, { requestId: "r1" }), {
      constructor: OutcomeUnknownError,
      code: Code.AlreadyExists,
      requestId: "r1",
      message,
    });
  }
});

test("a cancellation is repeated on another endpoint", async (context) => {
  const { client, requestIds, serverIndexes } = await startScriptedServer(context, ["reset", "success"], 2);
  await client.cancelWorkflow("type", "id");
  assert.deepEqual([new Set(requestIds).size, new Set(serverIndexes).size], [1, 2]);
});

test("a call leaves an endpoint that answers only pings, and so do later calls", async (context) => {
  const { client, serverIndexes } = await startScriptedServer(context, [{ delayMs: 60_000 }, "success"], 2);
  for (const _ of [1, 2]) assert.equal(await client.put("key", "", "value"), 7n);
  assert.deepEqual(serverIndexes.slice(1), Array(2).fill(1 - (serverIndexes[0] ?? 0)));
});

test("a slow attempt still succeeds after other endpoints have refused", async (context) => {
  const answers = [{ delayMs: 6000 }, { deliveryCode: Code.ResourceExhausted }];
  const { client, requestIds } = await startScriptedServer(context, answers, 2);
  assert.equal(await client.put("key", "", "value"), 7n);
  assert.ok(requestIds.length > 1);
});

test("a slow attempt still succeeds after another endpoint has refused the credential", async (context) => {
  const { client, requestIds } = await startScriptedServer(context, [{ delayMs: 6000 }, Code.Unauthenticated], 2);
  assert.equal(await client.put("key", "", "value", { timeoutMs: 60_000 }), 7n);
  assert.ok(requestIds.length > 1);
});

test("a write with an expiry is JSON, whose unknown fields every release refuses", async (context) => {
  const { client, contentTypes } = await startScriptedServer(context, ["success"]);
  await client.put("key", "", "value");
  await client.put("key", "", "value", { ttlMs: 1 });
  await client.put("key", "", "value", { expireTime: new Date() });
  await client.increment("key", "", 1, { ttlMs: 1 });
  assert.deepEqual(contentTypes, ["application/grpc+proto", ...Array(3).fill("application/grpc+json")]);
  await assert.rejects(client.put("key", "", "value", { expireTime: new Date(8.64e15) }), RangeError);
});

test("a call with requireExisting is JSON until one has succeeded", async (context) => {
  const { client, contentTypes } = await startScriptedServer(context, [Code.InvalidArgument, "success"]);
  const workflow = declareWorkflow<{ get(input: null): unknown }>("type");
  const call = () => client.call(workflow, "id", "get", null, { requireExisting: true });
  await assert.rejects(call(), { code: Code.InvalidArgument });
  // The scripted output cannot be decoded.
  await assert.rejects(call(), OutcomeUnknownError);
  await assert.rejects(call(), OutcomeUnknownError);
  assert.deepEqual(contentTypes, ["application/grpc+json", "application/grpc+json", "application/grpc+proto"]);
});

test("a timeout may exceed the range of the gRPC header", async (context) => {
  const { client } = await startScriptedServer(context, ["success"]);
  for (const timeoutMs of [Infinity, 2 ** 40])
    assert.equal(await client.put("key", "", "value", { timeoutMs, signal: AbortSignal.timeout(10_000) }), 7n);
  await assert.rejects(client.put("key", "", "value", { timeoutMs: Number.NaN }), RangeError);
});

test("slow calls cause few further attempts", async (context) => {
  const { client, requestIds } = await startScriptedServer(context, [{ delayMs: 6000 }], 3);
  const start = performance.now();
  await Promise.all(Array.from({ length: 100 }, () => client.put("key", "", "value", { timeoutMs: 60_000 })));
  assert.ok(requestIds.length <= 100 + (performance.now() - start) / 1000, `${requestIds.length} attempts`);
});

test("a slow call is not repeated while its endpoint answers reads", async (context) => {
  const { client, requestIds } = await startScriptedServer(context, [{ delayMs: 4000 }], 2, true);
  await client.put("key", "", "value", { timeoutMs: 60_000 });
  assert.equal(requestIds.length, 1);
});

test("a late query is not repeated while its primary answers reads", async () => {
  const endpoints = [0, 1].map(() => ({ window: new CallWindow(() => false) }));
  const invoker = new Invoker(endpoints, 4000, async () => {});
  let attemptCount = 0;
  await invoker.invokeMethod(
    {},
    () => sleep(3800, attemptCount++),
    undefined,
    async () => {},
  );
  assert.equal(attemptCount, 1);
});

test("a late query leaves an endpoint that is cut off from its primary", async () => {
  const endpoints = [0, 1].map(() => ({ window: new CallWindow(() => false) }));
  const invoker = new Invoker(endpoints, 60_000, async () => {});
  const results = [new Promise<string>(() => {}), Promise.resolve("second")];
  const failProbe = () => Promise.reject(new ConnectError("no primary", Code.DeadlineExceeded));
  const sendQuery = () => results.shift() as Promise<string>;
  assert.equal(await invoker.invokeMethod({ timeoutMs: 12_000 }, sendQuery, undefined, failProbe), "second");
});

test("a missing workflow is the logged result also after an unknown outcome", async (context) => {
  const { client } = await startScriptedServer(context, [Code.Unavailable, Code.NotFound]);
  await assert.rejects(client.cancelWorkflow("order", "missing"), { code: Code.NotFound });
});

test("a write that a node would not decode is not applied", async (context) => {
  const { client } = await startScriptedServer(context, ["success"]);
  const mutations = Array(20_000).fill({ delete: "" });
  await assert.rejects(client.write("key", mutations), { code: Code.InvalidArgument });
});

test("all calls leave an endpoint that answers none", async (context) => {
  const { client } = await startScriptedServer(context, [...Array(100).fill({ delayMs: 60_000 }), "success"], 2);
  await Promise.all(Array.from({ length: 100 }, () => client.put("key", "", "value", { timeoutMs: 30_000 })));
});

test("all calls leave an endpoint that answers only other calls", async (context) => {
  const { client } = await startScriptedServer(context, [...Array(100).fill({ delayMs: 60_000 }), "success"], 2, true);
  await Promise.all(Array.from({ length: 100 }, () => client.put("key", "", "value", { timeoutMs: 30_000 })));
});

test("later calls leave an endpoint that refuses the credential", async (context) => {
  const { client, serverIndexes } = await startScriptedServer(context, [Code.Unauthenticated, "success"], 2);
  await assert.rejects(client.put("key", "", "value"), { code: Code.Unauthenticated });
  await client.put("key", "", "value");
  assert.equal(new Set(serverIndexes).size, 2);
});

test("a large write with an expiry takes little CPU time", async (context) => {
  const server = createServer((request, response) => request.resume().on("end", () => response.writeHead(403).end()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client({ endpoints: [`127.0.0.1:${(server.address() as AddressInfo).port}`], timeoutMs: 60_000 });
  context.after(() => {
    client.close();
    server.close();
  });
  const measureWrites = async (ttlMs?: number) => {
    const start = process.cpuUsage();
    for (let count = 0; count < 20; count++)
      await assert.rejects(client.put("key", "", new Uint8Array(1 << 20), { ttlMs }));
    return process.cpuUsage(start).user / 1000;
  };
  const [plainMs, expiringMs] = [await measureWrites(), await measureWrites(1)];
  context.diagnostic(`${plainMs} ms without and ${expiringMs} ms with an expiry`);
  assert.ok(expiringMs < 4 * plainMs);
});

test("a timeout names the failure of the previous attempt", async (context) => {
  const { client } = await startScriptedServer(context, [Code.Unavailable, { delayMs: 60_000 }]);
  await assert.rejects(client.put("key", "", "value", { timeoutMs: 5000 }), /previous attempt: scripted/);
});

test("consecutive further attempts try different endpoints", async (context) => {
  const { client, serverIndexes } = await startScriptedServer(context, [{ delayMs: 60_000 }], 4);
  const controller = new AbortController();
  const options = { timeoutMs: 60_000, signal: controller.signal };
  const puts = Promise.allSettled(Array.from({ length: 5 }, () => client.put("key", "", "value", options)));
  await waitUntil("there are two further attempts", () => serverIndexes.length >= 7);
  controller.abort();
  await puts;
  assert.equal(new Set(serverIndexes.slice(0, 7)).size, 3);
});

test("the retries in an outage do not grow with the number of calls", async (context) => {
  const { client, requestIds } = await startScriptedServer(context, [Code.Unavailable]);
  const [callCount, timeoutMs] = [500, 5000];
  await Promise.allSettled(Array.from({ length: callCount }, () => client.put("key", "", "value", { timeoutMs })));
  // The budget has 256 tokens and gains 20 a second. Backoff alone allows each call 15 attempts.
  assert.ok(requestIds.length < callCount + 500, `${requestIds.length} attempts`);
});

test("a backlog of retries drains faster than the budget refills", async (context) => {
  const callCount = 2000;
  const { client } = await startScriptedServer(context, [...Array(callCount).fill(Code.Unavailable), "success"]);
  await Promise.all(Array.from({ length: callCount }, () => client.put("key", "", "value", { timeoutMs: 60_000 })));
});

test("a slow lookup of the endpoint's name is not abandoned", async (context) => {
  const { endpoints } = await startScriptedServer(context, ["success"]);
  const lookup = dns.lookup;
  const mocked = context.mock.method(dns, "lookup", (_: string, options: dns.LookupOptions, callback: () => void) => {
    setTimeout(() => lookup("127.0.0.1", options, callback), 5000);
  });
  const client = new Client({ endpoints: endpoints.map((endpoint) => endpoint.replace("127.0.0.1", "node.test")) });
  context.after(() => client.close());
  await client.put("key", "", "value");
  assert.equal(mocked.mock.callCount(), 1);
});

test("the only endpoint gets a new connection if its node serves no call", async (context) => {
  let sessionCount = 0;
  const answerWrite = () => {
    if (sessionCount === 1) throw new ConnectError("cut off", Code.Unavailable, { "keelson-outcome": "unknown" });
    return { version: 7n };
  };
  const server = createServer(
    connectNodeAdapter({ routes: (router) => router.rpc(StoreService.method.write, answerWrite) }),
  );
  server.on("session", () => sessionCount++);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client({ endpoints: [`127.0.0.1:${(server.address() as AddressInfo).port}`] });
  context.after(() => {
    client.close();
    server.close();
  });
  assert.equal(await client.put("key", "", "value", { timeoutMs: 60_000 }), 7n);
});
