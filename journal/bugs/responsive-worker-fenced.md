# Responsive workers were fenced, and their workflows parked

Three independent tests found it. In one of the guards, 40 clients lost their network in the middle of 1 MiB frames. In those of the clients, a TypeScript
worker received a scan page of 4 MB with 20 ms of latency, and a Go worker 27 MB of states at 8 Mbit/s. Each time the node closed the stream for
"no answer to a ping", again and again.

**Cause.** The node took the absence of a complete batch for silence. That included its own wait for input memory, which workers shared with clients,
the transfer of a large result, and the time that its ping spent behind its own output.

**Fix.** Workers have an input budget of their own. Any byte from a worker, and the node's wait for memory, count as life. Both SDKs send an empty batch
while they receive bytes and have sent nothing for 200 to 400 ms, and count bytes against their own 3 s too.

| Rejected | Why |
|---|---|
| The node counts the progress of its writes | Kernel buffers and proxies hold megabytes, and accept them for a dead worker too. |
| A longer timeout for each byte sent | It guesses a bandwidth, and delays the detection of every busy worker's death. |

**Cost.** Incomplete frames of workers can take another sixteenth of `--memory`, or 16 MiB. An idle Go stream wakes 5 times a second instead of 2. A worker on
a slow link needs the new SDK. A node's own clients, which carry transfers and HTTP calls, still share the clients' budget; they wait and retry.

**Tests.** `TestWorkerFramePassesWhileClientsHoldTheirBudget`, `TestWaitForMemoryAndPartialFrameAreProgress`, `TestIncompleteBatchIsNoSilence`,
`TestWorkerAnswersInputWithoutPing` and the TypeScript SDK's stream.test.ts fail without the fix.
