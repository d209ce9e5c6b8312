# An unfinished copy blocked `cluster recover`

**Found by** an independent test of the operator's commands. Two voters were lost during a drain, and the command kept asking for the start of a node that was running.

**Cause.** The plan listed every replica but the survivors as abandoned, also a learner without data, and the command refuses to abandon a node outside `--lost`.

**Fix.** The plan omits a replica that has answered that its copy is incomplete, if its log is not ahead of the survivors, or if it is no voter and nothing survives.

**Second fix.** A copy that was ahead still blocked, because it might finish. It cannot: its source had those entries, and is no survivor. There are two cases.
If its log starts within that of the best survivor, it becomes a voter. The new primary fetches its entries, as in any failover, so the recovery now keeps acknowledged
writes that it used to quarantine. Otherwise its log is of no use without its data. The plan then lists it in `incomplete_nodes`, and the command warns instead of refusing.

**Third fix.** The second compared only indexes. A former primary can reach beyond the start of the copy's log with entries that a failover has replaced. The recovery
then made the copy a voter and the source, which the survivor could never fetch from: on real processes, 37 promotions failed in a minute, and the partition stayed without a primary.
The survivor's last entry must now have the number of the copy's base or last entry. That is sufficient but not necessary, so after two failovers during one copy the command may only warn.

**Tests.** On real processes, `TestRecoveryKeepsWritesInLogOfIncompleteCopy` and `TestRecoveryNamesIncompleteCopyThatDivergentSurvivorCannotContinue`. In the manager,
`TestRecoveryPlanOmitsRunningLearnerWithoutData`, `TestRecoveryKeepsLogOfIncompleteCopy` and `TestRecoveryPlanNamesCopyThatNoSurvivorCanContinue`.
