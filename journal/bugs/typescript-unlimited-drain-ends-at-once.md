# TypeScript: `drainTimeoutMs: Infinity` ended the drain at once

**Found by** an independent test of the clients, from reading the code.

**Cause.** Node.js replaces a delay above 2^31 - 1 ms with 1 ms.

**Fix.** The worker limits the delay to that maximum, which is 24 days. It has no cost.

**Test.** The drain test of `worker.test.ts` passes `Infinity`, and fails without the fix.
