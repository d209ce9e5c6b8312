# TypeScript: a reading handler that assigned an equal value failed

**Found by** a review of [an earlier fix](typescript-assigned-default-not-stored.md), which caused it. While a default was not stored, `step.state = { ...step.state }`
was a change. Such a call failed on an ended workflow, and on the HTTP port without a request ID. A copy of the state by `Reflect.ownKeys` failed any step, because it made the SDK's
`inspect.custom` key enumerable.

**Fix.** The SDK cannot know whether the node allows a change, so it sends such a state in `TaskResult.state_with_defaults`. The node ignores that field in those
two cases, and above the size limit. The check for symbol keys skips `inspect.custom`.

**What remains.** Such a handler cannot be told from one that sets a field to its default. It creates an absent workflow, and a full disk refuses it.
Nodes before 0.4.0 ignore the new field.

**Tests.** `TestStateWithDefaultsIsStoredOnlyWhereChangeIsAllowed`, and "a handler that leaves every value equal requires no change".
