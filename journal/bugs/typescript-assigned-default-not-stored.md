# TypeScript: a field that a handler set to its default was not stored

An independent test of the clients set a rate to 100, its default, and then deployed a default of 900. The workflow read 900.

**Cause.** A step counted as a change only if its JSON differed from that of the state with its defaults.

**Fix.** Until the defaults are stored, they and the fields above them are accessors that record an assignment. A replaced `step.state` counts too.

| Rejected | Why |
|---|---|
| Always store the defaults | A read would create a workflow, and fail on a completed one |
| A `Proxy` | `structuredClone` refuses it |

**Cost.** A handler that assigned an equal value was a read, and is now a change until the defaults are stored, [where a change is allowed](typescript-read-became-change.md). An assignment of an equal value inside a default array is still not seen,
because a `sort` in a read would look the same.

**Test.** "a default that a handler assigns is stored" fails without the fix.
