# TypeScript: an array's other properties and symbol keys were dropped

**Found by** an independent test of the SDK. `charges[trackingNumber] = 500` type-checks, but from 2^32 - 1 on it is no
index. The step committed, and the next one read nothing.

**Cause.** The check for values that JSON loses visited exactly what JSON visits.

**Fix.** It also refuses an enumerable property of an array that is no index, and an enumerable symbol key. Properties that
are not enumerable stay allowed, because libraries attach their bookkeeping that way. So does -0, which equals 0.

**Cost.** One `Object.keys` for each array; not measured. The result of `String.match` must be copied before it is stored.

**Test.** `values.test.ts`: "a value that JSON does not preserve fails the step".
