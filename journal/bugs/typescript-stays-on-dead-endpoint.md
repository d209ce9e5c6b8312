# TypeScript: calls stayed on a dead or isolated endpoint

**Found by** an independent test of the clients. With one of three nodes dead, a third of the clients failed every
`cancelWorkflow`. With one cut off from the cluster, a third of the puts waited for their whole 40 s.

**Cause.** Cancel, retry and the deletion of dead letters had their own single attempt, which never changed the endpoint.
Other calls gave one attempt all the time, and an isolated node answers pings.

**Fix.** The single attempt is deleted. It existed because 0.1.0 ignores the request ID of those calls; they now travel
as JSON, which that release's port refuses instead. After 2 s without an answer, a further attempt with the same request ID
starts on another endpoint, and the endpoint that answers is preferred from then on.

A timeout for each attempt is simpler, but a query or an upload that takes 5 s would be restarted until the deadline.

The first fix did that for every call. An independent test of it showed that a queue of 2 s then doubles the load and never
drains: 617 of 1,650 gets failed after one burst. A client now starts one such attempt a second. Only once one has overtaken
an endpoint that answers nothing do all calls leave that endpoint.

That still failed 7 of 220 slow calls with one client each, and 10 of those gets. A further attempt now also needs an endpoint
that has completed no call for 2 s, and then fails a small read for 1 s. With two adjacent endpoints cut off, each second's attempt
went to the second of them, so the calls now share one cursor ("consecutive further attempts try different endpoints").

A node that reaches only some primaries passes that read. With one cut link between two nodes, an independent test saw 5 to 17% of the puts wait for their
whole timeout. A call that has used half of its timeout may therefore take the one further attempt of a second too. If that is answered within 1 s, the slowness
was the endpoint's, and for 2 s every call that has waited 2 s there may follow. In an overload of the primary no further attempt is that prompt.
An early `unavailable` from the gateway was rejected, because callers without retries rely on it to wait through a failover.

**Cost.** One read every 2 s while only slow calls run. A slow query can run twice.

**Tests.** `retry.test.ts`: "a cancellation is repeated on another endpoint", "a call leaves an endpoint that answers only
pings, and so do later calls", "a slow attempt still succeeds after other endpoints have refused", "slow calls cause
few further attempts", "all calls leave an endpoint that answers none", "all calls leave an endpoint that answers only other calls".
