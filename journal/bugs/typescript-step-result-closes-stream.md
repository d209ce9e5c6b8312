# TypeScript: a valid step was refused, and a thrown value closed the stream

**Found by** an independent test of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A step of 7 MB failed; the limit is 8 MiB | The SDK's limit was 6 MiB, because a batch added a result to up to 1 MiB of others | Go's limit. A batch ends before the message that would take it beyond 256 KiB |
| An error message above 8 MiB closed the stream | No truncation | 2,048 characters |
| A thrown object without a prototype ended the process | `String(error)` threw inside the `catch` | Formatting cannot throw |

**Elsewhere.** A result with over 131,072 effects closed the stream at the node's field limit, in the Go SDK too. Both
now fail only that step. There is no cost.

**Tests.** `cluster.test.ts`: "a large result commits, and an oversized result or an odd error fails only its step".
`TestResultWithVeryManyEffectsStaysWithinFieldLimit`.
