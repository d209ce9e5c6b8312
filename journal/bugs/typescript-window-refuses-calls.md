# TypeScript: the window let calls fail without an overload

**Found by** an independent test of the SDKs, and by the window's model.

| How it showed | Cause | Fix |
|---|---|---|
| 832 of 8,000 slow calls got `resource_exhausted` | The window admitted 8,192 calls, and a node admits 7,168 of one table | It admits 7,000, and the others wait |
| A round trip of 500 ms for 1 s failed 0.2 s of calls | The spike ended before the third ping, so it looked like a queue that the cuts had drained. New calls were refused for the age of the waiting ones | That refusal starts only once a ping is slow again after a fast one, which shows that the load causes the delay |

With real processes behind a proxy that delayed responses by 500 ms for 1 s, at 1,000 gets a second, three runs failed 0, 499 and 0 of 6,000 calls before, and none after.

**Cost.** At the start of a real overload, a call can wait for half of its timeout before it fails. Several clients of one node still share its 7,168 calls.

**Tests.** `window.test.ts`: the case of 500 ms for 1 s no longer expects failures, and spikes of 300 to 1,500 ms with delays of up to 1 s are new.
