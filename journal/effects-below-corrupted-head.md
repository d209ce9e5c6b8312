# An outbox that 0.2.0 had corrupted never delivered its first effects

The simulator found the corruption, and discard.md recorded this remainder. It takes a `discard-lost` of an outbox during its delivery, on 0.2.0.

**Cause.** The outbox restarted with a head above 0. Once its tail had passed that head, the record looked valid.

**Fix.** A valid outbox with a head above 0 has no effect 0. If there is one when the outbox is loaded, the effects below the head move up to it, and
are delivered first. Resetting the head would have taken one log entry for each effect delivered since. It costs one point read when a partly
delivered outbox is loaded. A message for a workflow that later ones have overtaken is still discarded there as a repetition.

**What remains.** If an earlier release has drained the outbox, its record and its schedule entry are gone, and the workflow's next effects overwrite
the skipped ones. Only a scan of the whole partition finds the others. The partition's count of effects cannot trigger that scan: any discard leaves it
too high, and a busy partition has no moment without an outbox. No scan was built. `TestEffectsOfDeletedCorruptedOutboxAreDelivered` is expected to fail.

**Test.** `TestEffectsBelowCorruptedHeadAreDelivered` fails without the fix.
