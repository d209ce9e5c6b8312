# A partition with one distant voter never split

An independent test of the core found it. With one voter 280 ms away and 450 puts a second, all 8 attempts in 100 s failed, and each ended the primary's term.

**Cause.** The drain waits for every voter to take the last entry, and gave up after 200 ms and an allowance for slow disks. Nothing allowed for the network.

**Fix.** The preparation already waits for every voter to take its last entry. The drain adds the time that this took, up to 1 s.

**Cost.** If such a voter fails during the drain, the partition pauses for that much longer.

**Test.** `TestDrainWaitsForDistantVoter`.
