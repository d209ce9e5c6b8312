# What the redesigns of 0.5.0 cost, and how they were checked together

Time, restart evidence, backups, lost workers, overload control and balancing were replaced at once, while the three large types were divided. Each has its own
file. This one has the checks that span all of them.

## Throughput against 88f09be

`keelson dev` and `keelson bench -d 4s` on an otherwise idle 32-core EPYC, three alternating runs of each commit, in operations per second. No answer was wrong.

| Workload | 88f09be | 8c59864f, before load balancing | 88f09be | 04f0bfba |
|---|---|---|---|---|
| One writer | 1,152; 989; 1,242 | 1,137; 1,160; 1,189 | 900; 1,162; 1,137 | 812; 1,227; 1,075 |
| `kv` | 237,476; 249,463; 270,129 | 249,103; 258,494; 259,545 | 68,517; 276,095; 262,670 | 106,346; 261,771; 251,537 |
| `kv-write` | 138,006; 126,384; 152,567 | 129,074; 149,499; 145,240 | 45,264; 177,178; 139,772 | 88,594; 156,722; 144,326 |
| `workflow` | 119,524; 127,544; 130,283 | 114,805; 137,972; 134,302 | 37,720; 150,780; 138,069 | 71,773; 146,676; 136,844 |
| `send` | 44,228; 43,168; 45,981 | 44,754; 47,726; 47,549 | 12,607; 52,406; 50,384 | 27,003; 54,290; 50,212 |
| `timers` | 29,477; 28,022; 26,692 | 27,935; 29,460; 29,216 | 8,513; 34,995; 27,616 | 14,166; 28,742; 25,511 |
| `scan` | 25,002; 25,970; 26,723 | 24,530; 26,386; 26,384 | 15,456; 27,431; 26,674 | 16,077; 27,416; 27,016 |
| `large-value` | 829; 749; 770 | 694; 780; 786 | 628; 741; 740 | 572; 748; 692 |
| `kv` over gRPC | 50,430; 52,892; 62,804 | 53,428; 56,463; 58,727 | 33,527; 58,287; 57,426 | 39,899; 58,822; 60,984 |

The first comparison shows no difference beyond the spread. In the second, other tenants of the host took 758 and 390 s of CPU time from the first pair. In its other two pairs, `kv`
is 4 to 5% lower and `timers` 8 to 18%. Two pairs cannot tell that from noise: `timers` varies by 27% between those two runs of 88f09be.

## Mutants

All 438 ran at 46d67c75, and two survived. Both tests had become unable to fail: a rebuild without a stored time no longer waits, and a flapping worker never started
its tasks. Both mutants are detected now. Only a full run finds this, because a mutant's text can still match while its test no longer needs the rule.

## Simulator

| Commit | Plain | `-outages` | `-focus rollback,clock,disk,expiry,identity,backup` | Violations |
|---|--:|--:|--:|---|
| 8b1713e3 | 40,000 | 30,000 | 30,000 | 2 of a balancer that oscillated; 4 of the cut oracle |
| 04f0bfba | 20,000 | | 20,000 | none |

The cut oracle had taken the rewrite of an inbox message for a second receipt. A second reading of its fix found it as strict: it skips only a put to a key that still holds
the same message, which changes no cut's set of messages.

## The reproductions of earlier bugs

Of the 66 scripts that show a single bug on real processes, 61 pass. Two start servers of 0.2.0 beside current ones, which is no longer supported. Two reject a correct design in their
set-up ([steady-time.md](steady-time.md), [backup-claims.md](backup-claims.md)). One shows an open bug, the loss of both manifests ([vote-before-catch-up.md](vote-before-catch-up.md)).

## The test suite beside other load

Three full runs at load averages of 200 to 500 found a WAL that a quiet node kept, refusals as "congested" on a machine that only lacked CPU time, a harness that
repeated `CreateTable` as a new call, and [an outlier after an overload](bugs/overload-leaves-network-outlier.md). Three failures under such load remain:
`TestClientStartStormOnSlowDisks` exceeds its 30 s, as at 88f09be; a cluster of `TestFlappingDiesDown` once did not start in time; and `TestOverloadOfLinksEndsWithItsCause` missed its goodput in
1 of 60 runs, with 40 clusters at once.
