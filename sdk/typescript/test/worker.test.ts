import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { type Task, TaskKind, TaskSchema, WorkerService } from "../src/gen/keelson/v1/worker_pb.js";
import { Code, ConnectError, defineWorkflow, runWorker } from "../src/index.js";

/** Starts a node that answers each stream with tasks and the assignment that getAddresses returns, or with its error. */
async function startNode(context: TestContext, getAddresses: () => string[], tasks: Task[] = []): Promise<string> {
  const server = createServer(
    connectNodeAdapter({
      routes: (router) =>
        router.rpc(WorkerService.method.attach, async function* () {
          yield { tasks, assignment: { nodes: getAddresses().map((httpAddress) => ({ httpAddress })) } };
        }),
    }),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => void server.close());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a worker stops only if no endpoint accepts its credential", async (context) => {
  const controller = new AbortController();
  let refusalCount = 0;
  const refusing = await startNode(context, () => {
    if (++refusalCount === 10) controller.abort();
    throw new ConnectError("unknown token", Code.Unauthenticated);
  });
  const options = { sinks: { billing() {} }, onWarning() {} };
  await assert.rejects(runWorker({ ...options, endpoints: [refusing, refusing] }), { code: Code.Unauthenticated });

  const accepting = await startNode(context, () => [refusing]);
  await runWorker({ ...options, endpoints: [refusing, accepting], signal: controller.signal });
});

for (const isHanging of [false, true]) {
  test(`a drain ${isHanging ? "times out on" : "waits for"} the cleanup of a run function`, async (context) => {
    const controller = new AbortController();
    const address: string = await startNode(context, () => [address], [
      create(TaskSchema, { id: 1n, type: "feed", kind: TaskKind.RUN }),
    ]);
    let isCleanedUp = false;
    const feed = defineWorkflow({
      name: "feed",
      createState: () => ({}),
      methods: {},
      async run({ signal }) {
        controller.abort();
        await once(signal, "abort");
        await (isHanging ? new Promise(() => {}) : sleep(200));
        isCleanedUp = true;
      },
    });
    await runWorker({
      endpoints: [address],
      workflows: [feed],
      signal: controller.signal,
      drainTimeoutMs: isHanging ? 100 : Number.POSITIVE_INFINITY,
    });
    assert.equal(isCleanedUp, !isHanging);
  });
}
