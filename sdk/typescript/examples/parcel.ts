// Runs a worker and calls it: node dist/examples/parcel.js [HTTP_ENDPOINT...]

import { Client, defineWorkflow, runWorker, type SinkEffect } from "@dilworth-freight/keelson";

const parcel = defineWorkflow({
  name: "keelson.example.parcel",
  createState: () => ({ billedCents: 0 }),
  methods: {
    charge(step, input: { cents: number }) {
      step.state.billedCents += input.cents;
      step.emit("keelson.example.parcel-billing", input);
      return step.state;
    },
  },
});

const endpoints = process.argv.length > 2 ? process.argv.slice(2) : undefined;
const shutdown = new AbortController();
const client = new Client({ endpoints });

const worker = runWorker({
  endpoints,
  workflows: [parcel],
  sinks: {
    "keelson.example.parcel-billing": ({ idempotencyKey, payload }: SinkEffect<{ cents: number }>) => {
      console.log(`billed ${payload.cents} cents with key ${idempotencyKey}`);
      shutdown.abort();
    },
  },
  signal: shutdown.signal,
});

const { billedCents } = await client.call(parcel, "parcel-1", "charge", { cents: 500 });
console.log(`total ${billedCents} cents`);
await worker;
client.close();
