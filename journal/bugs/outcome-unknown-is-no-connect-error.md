# TypeScript: an unknown outcome was no `ConnectError`

**Found by** an independent test of the TypeScript SDK. `error instanceof ConnectError` was false for an `OutcomeUnknownError`, so a caller that followed the README
took a committed call for an invalid argument. `ConnectError.from` lost the code and the request ID.

**Cause.** Connect's `Symbol.hasInstance` accepts an instance of a subclass only if its `name` is `ConnectError`, and the class overrode the name.

**Fix.** The class keeps the inherited name. Exporting another `ConnectError` would not have helped callers who import Connect's.

**Cost.** A comparison of `error.name` must become `instanceof OutcomeUnknownError`.

**Test.** "an unknown outcome is a ConnectError" in `retry.test.ts`.
