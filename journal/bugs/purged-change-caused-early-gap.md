# A purged change caused an early gap

**Found by** two independent readings of the change feed.

**Symptom.** With a retention of a minute and no consumer, a subscription failed when its oldest deliverable change was less than 20 s old.

**Cause.** The reader kept the age of its oldest change after a purge had hidden that.

**Fix.** A purge of that change's key makes the reader look again.

**Cost.** One hash of a key for each delivery.

**Test.** `TestPurgedChangeCausesNoGap` fails without the fix.
