# A call that ended its worker was never isolated, and parked healthy workflows

An independent test of workflows made one call whose handler exits, beside four slow messages, with a supervisor that restarts the only worker.
The worker exited 33 times, and all four workflows were parked.

**Cause.** Isolation presumes that the culprit has as many losses as any other step. While no worker was connected, the node answered
`unavailable` to each call that was older than 1 s, and the client's retry began with no loss.

**Fix.** A call that has lost a worker waits for the next one until its deadline. Its client therefore learns later that there is none.

Counting the losses by method would also cover new calls, but three unrelated crashes would then run all calls of a method in sequence, and
deadlock those that call their own method.

**Test.** `TestCallKeepsItsLossesWhileWorkerRestarts` fails without the fix.

## A hang that the fix caused

An independent test of the fix killed a type's last worker during two calls, and the nodes spun under a shard's lock. The sweep
had relied on leaving no old call in a workflow that it moves to the end of the list. With kept calls, two workflows followed each
other forever. The fix's own test had only one. The sweep now visits a copy of the list
(`TestSweepEndsWhileSeveralLostCallsWaitForWorker`).
