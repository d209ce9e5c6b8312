// Prints the client's CPU time for a call: node dist/test/benchmark.js CALLER_COUNT HTTP_ENDPOINT...
// The cluster needs the example's workers, as `keelson dev` starts them.

import assert from "node:assert/strict";
import { Client, declareWorkflow } from "../src/index.js";

const [WARMUP_COUNT, DURATION_MS, KEY_COUNT] = [5000, 2000, 1000];
const [callerCount, endpoints] = [Number(process.argv[2]), process.argv.slice(3)];
const client = new Client({ endpoints });
const shipment = declareWorkflow<{ get(input: object): { step: number } }>("shipment");
const value = new Uint8Array(512).fill(7);

const operations: Record<string, (key: string) => Promise<void>> = {
  put: async (key) => assert.ok((await client.put(key, "status", value)) > 0n),
  get: async (key) => assert.equal((await client.get(key, "status"))?.value.length, value.length),
  call: async (key) => assert.equal((await client.call(shipment, key, "get", {})).step, 0),
};

let totalCount = 0;

async function runCallers(operate: (key: string) => Promise<void>, minimumCount: number): Promise<number> {
  const deadline = performance.now() + DURATION_MS;
  let count = 0;
  const runCaller = async () => {
    while (performance.now() < deadline || count < minimumCount)
      await operate(`keelson.benchmark-${count++ % KEY_COUNT}`);
  };
  await Promise.all(Array.from({ length: callerCount }, runCaller));
  totalCount += count;
  return count;
}

for (const [name, operate] of Object.entries(operations)) {
  await runCallers(operate, WARMUP_COUNT);
  const [startUsage, startTime] = [process.cpuUsage(), performance.now()];
  const count = await runCallers(operate, 0);
  const [{ user, system }, seconds] = [process.cpuUsage(startUsage), (performance.now() - startTime) / 1000];
  console.log(`${name}: ${((user + system) / count).toFixed(0)} µs, ${(count / seconds).toFixed(0)} calls/s`);
}
console.log(`${totalCount} calls`);
client.close();
