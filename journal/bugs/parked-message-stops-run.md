# A mistyped method in one Send stopped a healthy Run function

An independent test of the clients found it with default settings: after 51 s the message parked the workflow, which ended its Run function. The manual says that only messages and timers wait then.
Its other symptom, no restart during the backoff, is in run-backoff-blocks-messages.md.

**Cause.** Parking fenced the activation and removed the workflow's only wake entry.

**Fix.** From cluster version 4 on, the Run function keeps its task and its own wake entry, until it has failed `MaxAttempts` times itself. The description keeps the message's error meanwhile.

**Test.** `TestRunFunctionContinuesWhileMessageParksWorkflow` fails without the fix.
