# Handlers that ran after their timeout parked healthy workflows

**Found by** an independent test of backlogs. 30 messages waited for a Python worker whose handlers hold one connection for a fifth of their timeout. 11 and 12 parked (25 in 0.5.0).

**Cause.** A worker releases a task's permit at its cancellation, although the handler may still run. Each timeout therefore admitted four more tasks behind the abandoned ones,
and the node took their timeouts, at the lowest concurrency, as the handler's fault.

**Fix.** The node delays its answer to the start request of such a retry for up to three timeouts, while a task of its type that has timed out is unanswered.
The retry holds its permit meanwhile, so the queue drains. No SDK changes. The same case now commits all 30.

**Test.** `TestAbandonedHandlersParkNoHealthyWorkflow`. The modelled worker now waits for the answer to a start request, as the SDKs do.

**Cost.** Beside slow answers, each of the last seven attempts of a handler that is always too slow can start three timeouts later. Other steps at the lowest limit wait for those permits.

**Wrong guesses.** A delay of all late retries kept `TestHandlerThatIsAlwaysTooSlowParks` from parking in time. A delay of only the last four parked 1 of 30, and so did ignoring
tasks that had timed out more than three timeouts before. The delay is bounded, so a much longer queue of abandoned handlers may still park a workflow. That was not measured.

## Still open for larger backlogs

A second independent test ran Python handlers that hold one connection for a fifth of their timeout. Of 150 messages, 7 had committed after 220 s, and 84 parked (144 in 0.5.0). Of 100, 18 parked.
By reading, first attempts and early retries refill the queue of abandoned handlers, because the SDK releases a permit at the cancellation, although its thread still runs.
`TestAbandonedHandlersOfLargerBacklogParkNoWorkflow` is expected to fail: 146 of 150 park. With `MaxAttempts` 1, a backlog also still failed 40 to 50 of 240 requests.
