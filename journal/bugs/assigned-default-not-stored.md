# Go and Python: a field that a handler set to its default was not stored

**Found by** an independent test of the SDKs, and [kept as an assumption](supplied-default-not-stored.md) until a review of the assumptions. A handler set a new fee to 0, a later deployment made the default 5, and the workflow read 5.

**Cause.** Such an assignment leaves the same memory as a read, so the SDK stored nothing. Go also left zero values out of an unchanged field, so that old workers would not meet them.

**Fix.** The SDKs no longer try to tell. Any step stores the fields that the stored state lacks. One without a change sends them as `state_with_defaults`, which the node ignores in a query and in an ended workflow.
This deletes Go's second encoding without zero values.

**Cost.** After a deployment that adds a field, the first call of each workflow is a write unless it is a query, so a full disk refuses it. An old worker meets a new nested field sooner,
and without an `Unknown` map it fails the steps that change that part.

**What remains.**

| Case | Why |
|---|---|
| Python, a workflow without a state | Storing the defaults would let every read create a workflow. Seeing the assignment needs a `__setattr__` on the user's class, or a subclass, which a dataclass's `==` rejects |
| Go, a top-level field that also holds unknown or migrated fields | Merging the default into its stored bytes was [the first fix](supplied-default-not-stored.md), and stored states that no version encodes. Failing the step would block each workflow whose type has lost one field and gained another |
| Go, `omitempty` and `omitzero` | The tag asks for it |
| TypeScript, inside a default array | [A `sort` in a read looks the same](typescript-assigned-default-not-stored.md) |

**Tests.** `TestAssignedDefaultOutlastsChangeOfDefault`, `TestReadStoresOnlyMissingDefaults`, `TestValues/assigned_default` and `test_assigned_default_is_stored`. Two tests that required no zero value now require it.
`TestAssignedDefaultBesideUnknownFieldIsStored` and the second case of the Python test are expected to fail.
