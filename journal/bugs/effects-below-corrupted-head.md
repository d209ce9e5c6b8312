# An outbox that 0.2.0 had corrupted never delivered its first effects

The simulator found the corruption, and discard.md recorded this remainder. It takes a `discard-lost` of an outbox during its delivery, on 0.2.0.

**Cause.** The outbox restarted with a head above 0. Once its tail had passed that head, the record looked valid.

**Fix.** A valid outbox with a head above 0 has no effect 0. If there is one when the outbox is loaded, the effects below the head move up to it, and
are delivered first. Resetting the head would have taken one log entry for each effect delivered since. It costs one point read when a partly
delivered outbox is loaded. A message for a workflow that later ones have overtaken is still discarded there as a repetition.

If an earlier release has drained the outbox, its record and its schedule entry are gone, but the partition's count still includes the skipped effects. Each new primary
compares that count with the sum of its outboxes, in one event, as soon as it has at most 256. After a difference it scans the partition, gives each effect without an outbox a new one,
and then corrects the count, so a discard causes one scan. During the scan, a step checks for such effects before it stores its own. The count alone could not trigger the scan:
a busy partition has no moment without an outbox. Effects that were overwritten before that no longer exist.

**Cost.** A point read at each primary's start, and up to 256 more if it has undelivered effects. One scan of the partition after a discard of effects.

**Tests.** `TestEffectsBelowCorruptedHeadAreDelivered`, `TestEffectsOfDeletedCorruptedOutboxAreDelivered`, `TestNewEffectOverwritesNoEffectOfDeletedOutbox` and
`TestEffectCountIsCorrectedAfterDiscard` fail without the fix.
