# An unfinished copy blocked `cluster recover`

**Found by** an independent test of the operator's commands. Two voters were lost during a drain, and the command kept asking for the start of a node that was running.

**Cause.** The plan listed every replica but the survivors as abandoned, also a learner without data, and the command refuses to abandon a node outside `--lost`.

**Fix.** The plan omits a replica that has answered that its copy is incomplete, if its log is not ahead of the survivors, or if it is no voter and nothing survives.
One that is ahead may hold acknowledged writes and become a survivor, so it still blocks, and the error mentions its copy.
An independent test showed that such a copy can stall, so the error also names the remedy that works: stop that node and add it to `--lost`.

**Test.** `TestRecoveryPlanOmitsRunningLearnerWithoutData` failed without the fix.
