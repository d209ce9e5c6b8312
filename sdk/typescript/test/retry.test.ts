import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { StoreService } from "../src/gen/keelson/v1/store_pb.js";
import { Client, Code, ConnectError, OutcomeUnknownError } from "../src/index.js";

/** A bare code is the error of a node. */
type Answer = Code | { proxyCode: Code } | { deliveryCode: Code } | "reset" | "success";

/** Starts a server that gives answers in order and repeats the last, and returns a client of it. */
async function startScriptedServer(context: TestContext, answers: Answer[]) {
  const requestIds: string[] = [];
  let resetConnection = () => {};
  const server = createServer(
    connectNodeAdapter({
      routes: (router) =>
        router.rpc(StoreService.method.write, ({ requestId }) => {
          const answer = answers[Math.min(requestIds.push(requestId), answers.length) - 1];
          if (answer === "reset") resetConnection();
          if (typeof answer === "number")
            throw new ConnectError("scripted", answer, { "keelson-outcome": "not-applied" });
          if (typeof answer === "object" && "deliveryCode" in answer)
            throw new ConnectError("scripted", answer.deliveryCode, { "keelson-outcome": "attempt-not-applied" });
          if (typeof answer === "object") throw new ConnectError("from a proxy", answer.proxyCode);
          return { version: 7n };
        }),
    }),
  );
  server.on("session", (session) => {
    resetConnection = () => session.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client({ endpoints: [`127.0.0.1:${(server.address() as AddressInfo).port}`] });
  context.after(() => {
    client.close();
    server.close();
  });
  return { client, requestIds };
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
  const { client } = await startScriptedServer(context, ["reset", Code.NotFound]);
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

test("invalid options are refused", () => {
  assert.throws(() => new Client({ endpoints: ["http://127.0.0.1:0"] }), /is not HOST:PORT/);
  assert.throws(() => new Client({ endpoints: ["127.0.0.1:0"], token: "secret" }), /requires tls/);
});
