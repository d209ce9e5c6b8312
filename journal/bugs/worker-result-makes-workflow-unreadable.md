# Two values of a worker made its workflow unreadable

An independent test of access used the worker protocol directly. After an effect for a sink with a `method` that was not UTF-8, `GetHistory` failed. After a timer before the year 1, `Describe` failed as JSON.

**Cause.** The history stored the three fields that an effect for a sink ignores, and which are therefore not validated. A description returned a timer's date as it was.

**Fix.** The history omits those fields. A description shows an earlier date as the start of the year 1, which also covers stored timers. Both steps still commit, as they did.

**Tests.** `TestUncheckedValuesOfWorkerKeepWorkflowReadable` and `TestRandomInputCausesNoPanicAndKeepsWorkflowsReadable` fail without the fix.
