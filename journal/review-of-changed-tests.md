# A second reading of four changes to tests

A model that had not written them ran the earlier form of the tests against today's code.

## 07fc6c0: two waits for a holder

| Test | Verdict |
|---|---|
| `TestFailoverWaitsForHolderThatReturnsBeforeDeadline`, deleted | **The test was right.** It is back with `TestHolderInCrashLoopExtendsWaitOnce`, and the manager is fixed (returning-holder-skipped.md) |
| `TestNewLeaderWaitsForHolderThatRunsOnAnotherStore`, `TestHolderThatStartsOnAnotherStoreExtendsNoWait` | As strict. They follow the new wait, within 1.2 s where they allowed 4 s or more |
| `TestFailoverInDoubtStartsFromMostAdvancedLog` | The same assertion, with a shorter timeout |
| The simulator's 15 s of silence before a loss | It copied a wait of 20 s that began again at each restart, which broke the 30 s. The oracle now requires the documented 3 and 20 s. The case in which the short wait was unsound is fixed in rollback-after-link-cut.md |

The oracle is still weaker in one respect: it accepts a loss after a holder's late return. The old rule, that any contact restarts the wait, contradicts
the 30 s for a holder that sends heartbeats and never delivers its log. Only the restored unit test checks the single extension.

## fe017d6: the storm on slow disks runs alone

**The old set-up was wrong, and no assertion changed.** The test injects syncs of 200 ms, but its own saturated process serves the disks. Without
processor time a sync takes over 1 s, which is a stalled disk and another fault. The node's longer timeout after a slow sync is bounded by 2 s.

Today the test passes beside other work too, on a machine with a load average above 100 on 32 cores. The clients finished in 15.8 s on six shared cores,
20.1 s on two and 26.9 s on one (one run each, no reconfiguration). The limit is 30 s, so without its own cores it would measure the machine.

## 1e3bf15 and db55377: limits in proportion to the delay

Two tests of the dispatcher went from one victim caller to 32, and two bounds rose. They run in simulated time, so these figures are exact:

| Beside | Old bound, 1 caller | Today, 1 caller | Today, 32 callers |
|---|---|---|---|
| Large scans: longest wait | 16.8 ms | 8.4 ms | 8.9 ms |
| Large scans: their part of 10 s | at most 1.375 s | 7.6 s | 1.41 s |
| A flood or a hot key: longest wait | 2 ms | 19.6 ms | 5.0 ms |

- **The bound on the scans was wrong.** It demanded that one caller takes 82% of their throughput, while that caller's longest wait meets its bound without that.
- **The 2 ms were true of the old policy, and a lone caller really waits ten times as long now.** That bound needs every limit to be on after one request of
  another table, which is the defect that the commit removed (table-pressure.md). No release had that policy, and no document promises the latency: a table is
  promised not to be shed, which is still asserted. The old bound was therefore not restored.
- db55377 brought the lone caller back, but without the hot key and the first second. `TestLoneCallerIsNeitherShedNorStarved` has both again, and
  its bound is one round of the flood, 20.5 ms, in place of 25 ms.
