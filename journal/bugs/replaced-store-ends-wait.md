# A replaced store ended the wait for a write's last holder

**Found by** the simulator, in 1 of about 43,000 seeds with `-focus split`. It needs no split.

**Cause.** A voter whose disk had been rolled back answered a `SEAL` in doubt, and the failover waited for the silent holder. The voter's node then continued with an empty store. The manager kept the answer, but took the end of its wait from the new store. It promoted a log without a committed entry before the 20 s had passed.

**Fix.** An answer in doubt from a store that its node no longer has ends no wait.

**Test.** `TestSealedAnswerOfReplacedStoreEndsNoWait` fails without the fix.
