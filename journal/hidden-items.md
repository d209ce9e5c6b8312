# Hiding items after an outage

## Problem

Clocks that are ahead by D at a reboot equal an outage that is longer by D. Two things must hold in both cases: a power loss with right clocks is exact within
seconds, and a correction within the hour loses no item. So a read must answer "absent" for an item that stays on the disk.

## Options

| Option | Result |
|---|---|
| Refuse the items in doubt, as release 0.4.0 did | Scans failed for 70 minutes after any power loss |
| Treat the outage like an unsettled step | Smallest, but expired items are returned for an hour after any power loss |
| Omit due items from reads, and log nothing | A later primary whose clock lags by milliseconds returns an item that a read has missed, with right clocks |
| Log a bound that only primaries apply, and that names the time's revision (chosen) | Reads, conditions and steps keep their logic, since the bound looks like a deletion to them. A step revokes it |

Only the last was built. The bound has the version 0 and lives in the horizon, so copies, splits and restarts carry it, and the store and a restore ignore it.

## What the first design missed

These came from reading the code, before the first run.

| Case | Rule |
|---|---|
| An item with 1 s to live is written under the wrong date, and expires. The correction would restore it for the whole error | Such an item stores an expiry age, and a second bound deletes by it. Release 0.4.0 had left that format |
| A put with an expiry time that is past only by the wrong date was logged as a delete | It is stored. The hiding bound covers every version, so a waiting read still meets no new due item |
| A scan pins every row that it passes, and a long outage can hide any number | The load omits them, and its result is not cached |
| A rebuild takes the steps of the first node, which may have missed the outage. So may a restored manager | The outage with the latest settling time counts |
| A wrong outage of over an hour settled an earlier step at once | Each outage restarts the hour |

A correction does not cancel the unsettled outage. The deletion time is then early by the error for another hour, which only delays the freeing of space.

## What an independent test found

The revision does not name every way in which the time [goes back](bugs/hiding-bound-hides-new-writes.md), and [settling logged nothing](bugs/hidden-item-returns-after-settling.md).

## What remains

A real outage followed by a wrong step back within the hour equals a correction, so it restores expired items. A write that finds a hidden item absent, such as an increment,
replaces it. A restored item that had been written under the wrong date lives longer by the error, as after any step back.

## Checks that changed

The simulator had excused any early expiry after a wrong majority. It now fails if an expiry entry deletes an item before its true time, unless the cluster was created
with wrong clocks or below version 6. A read may miss an item early only by the errors of the nodes' times during its put and that read. An item may return only if an outage
was unsettled during the read that missed it, and the time has gone back since. The first versions of both checks held for the rest of a run, and would have passed both bugs above.

The promise check still uses unsynchronized clocks for errors below `--max-outage`. With synchronized ones its timers fire early, and its reads miss items until the correction,
which no design can avoid without a wait after every power loss.
