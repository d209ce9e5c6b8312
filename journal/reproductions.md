# The reproduction scripts at the end of 0.5.0

Each of 66 scripts starts unchanged programs as separate processes, and once showed a bug. All ran once at commit `c031fb67`, on a machine with a load of 200 to 550 on 32 cores.
**61 pass unchanged.** Four cannot complete their set-up, and one shows an open bug.

| Script | Why it fails | With the smallest change |
|---|---|---|
| A timer is early at the step of an outage | It requires a pending clock step after a reboot. An outage now [counts as elapsed](steady-time.md), so there is none | Without that requirement, no timer was early in 2,298 steps, nor in 2,484 with the manager's delay from the start |
| A restore misses a rolled-back partition | It waits for a failover onto a copied directory, which [must not happen](backup-claims.md#a-reproduction-that-no-longer-applies) | With the former primary started after 25 s, all 800 items are restored |
| An old node drops the time to live of a TypeScript put | It rolls from 0.2.0, which now needs a migration | Passes from 0.4.0, which knows times to live |
| Finalization on a full disk ends the node | The same | Passes from 0.4.0, and in its variant with a manager rebuild |
| No primary after the loss of both manifests | **A [known issue](../README.md#known-issues).** The order of the runs is [only in the manifests](bugs/lagging-voter-blocks-failover.md) | A write succeeds 1.5 s after the third voter returns |
