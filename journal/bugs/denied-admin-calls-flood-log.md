# Denied admin calls were logged without a limit

An independent test of access control found it: one serial connection wrote 16 to 19 MB of records in 10 s.

**Cause.** Admin calls had their own audit function, without the limiter of the other denials.

**Fix.** They share that limiter and its count of omitted records. A denied request is decoded only if its record is written.

**Test.** `TestDeniedAdminCallsShareLimitOfDenials`.
