# A restored or cloned volume lost acknowledged writes

An independent test of restored disks found both. A volume snapshot that was restored with a reboot lost 5 of 5 puts after 20 s, while their other holder was down.
A block-level clone gave a partition two primaries, which both acknowledged the same ten increments.

**Cause.** Neither has local evidence, and the manager's high-water marks were up to a second old, or older without a manager. A primary that was cut off never learned of a clone's admission.

**Fix.** A write or a read needs every voter, or a quorum and the manager as its [witness](../witness.md). That page has the options, the wrong guesses and what is left.

**Cost.** About 12% of the saturated rate of `tracking-large`. Beside a dead voter each call takes a commit of the manager, and without the manager's quorum that partition stops.

**Tests.** `TestBlockRollbackLosesNoWriteWhoseHolderStaysSilent`, `TestOriginalOfAdmittedCloneAcknowledgesNoWrite`, `TestBlockRollbackWithSilentHolderLosesNoWrite`, and the mutants of `sim/mutate/witness.go`.
