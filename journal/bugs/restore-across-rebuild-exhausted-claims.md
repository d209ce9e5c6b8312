# One restore that spanned a manager rebuild used up a URL's versions

## Symptom

An independent test of the operator's tools rebuilt the manager during a `backup restore`. The command left 476 claims and 119 pins, and every later restore from that URL failed.

## Cause

The new manager refuses the command's session for good. The node reported that as an interruption, so the client repeated the attempt, and each one claimed versions that an unknown outcome cannot release.

## Fix

The manager's refusal has the reason that no attempt can be applied any more, and the node passes it on as final.

## Cost and limits

Such a command still leaves the claim and the pin of its one attempt. So does each attempt that times out.

## Test

`TestRestoreThatSpansRebuildClaimsVersionsOnce`.
