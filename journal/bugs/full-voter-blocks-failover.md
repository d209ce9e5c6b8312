# One full disk and one crash left no primary

An independent test of replication found it: after the primary's crash, a full voter had to store 60 MiB of missed entries, and the failover never ended.

**Causes.**

1. A primary sends no entries to a full voter while a quorum has space (`acceptsEntries`). Once the voter was needed, it had to sync all of them before
   it could acknowledge the ConfigChange, and that sync blocked its whole node.
2. A promoted full voter fetched them without a limit too. `handleFetched` rightly waits only for `DiskBacklogged`: a wait on a full disk would never end.
3. A primary learns of a full disk from an acknowledgement. Its first 8 MiB after an idle period could block the sync that precedes it. The test on real
   processes showed this after the first two were fixed.

**Fix** (`full_voter.go`). A full voter takes missed entries [if they fit](full-voter-limits-ignore-space.md), and 64 KiB more for each partition and term. Beyond that,
a primary that cannot commit without it sends a RESET at the stable index, and a promoted one refuses. A full voter rejects writes until it has reported its space.

**Safety.** This is the state of a voter behind `--log-retention`, which a full voter reaches anyway if the writes go on. A quorum of consistent voters holds
everything up to the stable index, and the reset voter's log holds the rest, so every quorum still has each acknowledged write and a possible primary. A primary
with a damaged range sends no such RESET ([why](../deletion-oracle.md#a-rebuild-in-place-overwrote-the-last-intact-copy)).

**Cost.** The reset voter is no complete copy until it has space and has copied the partition, and the deletes that it missed free nothing until then. If the
crashed voter never returns, and the primary has damage that nobody has detected, that range keeps only the reset voter's older rows. The failover waits 750 ms for the third voter.
With 32 partitions and 150 MiB of missed writes, failovers took 0.8 s, and the first delete on a surviving primary 1.7 s.

**Rejected.**

| Option | Reason |
|---|---|
| Refuse writes once the lag nears the reserve | One full disk would stop all writes |
| Always reset a full voter that lags | A lag that fits into the reserve would cost a copy |
| Reset it also when other full voters commit without it | It has then missed deletes, which would have freed its space |

**Tests.** `TestFailoverWithFullLaggingVoter`, `TestFullLaggingVoterRefusesPromotion`, `TestBurstDoesNotExhaustDiskThatFilledWhileIdle` and, on real processes,
`TestFailoverNeedsFullLaggingVoter` fail without the fix. The first one's disk now also reports its space. `TestWriteThatOnlyResetVoterHoldsSurvives`
and `TestFullLaggingVoterKeepsItsData` cover the safety argument.
