# The first worker to reconnect aborted the calls of a method that only another worker has

**Found by** an independent test of requests and replies. After a network fault during a deployment, 37 to 60 of 72 calls had the stored result
`has no method`, although a worker with that method ran throughout.

**Cause.** Up to 32 nodes, every worker is assigned every node, so a node took its connected workers for all that exist.

**Fix.** A node waits about 3 s for a worker with the method in every cluster. A message then uses an attempt as before. A call is refused
with `unavailable` and no stored result, like one for a type without a worker, because no wait proves that the method does not exist.

**Cost.** A call of a mistyped method fails at its deadline instead of at once. A message with one parks its workflow after about 80 s instead of 50 s.
`workflowtest`, whose worker is always connected, still fails at once.

**Left.** A request to a workflow has one attempt, so it fails if the only worker with its method is away for over 3 s while others are connected.

**Tests.** `TestSmallClusterWaitsForAWorkerWithTheMethod` and `TestCallOfAMethodWithoutWorkerIsRefusedWithoutAStoredResult`.
