# A confirmed recovery did something other than its plan

**Found by** an independent test of the operator's commands.

**How it showed.** Three of five nodes were lost. A survivor crashed while `cluster recover --allow-empty` waited at its
prompt, and returned 8 s later. The command exited with 0 and listed that node as the source of its partitions. They had
restarted empty: 168 of 260 keys were readable.

**Cause.** The dry run and the confirmed call were independent. The manager chose the survivors again, and the command
printed the first answer and discarded the second. `force-recover` and `discard-lost` had the same window.

**Fix.** The confirmed call carries the dry run's response as `expected_plan`. The manager refuses if the survivors, the
abandoned nodes, the lost ranges or the table's ID differ, or if the last index is lower. `cluster recover` prints the
responses of the confirmed calls.

| Option | Verdict |
|---|---|
| The command plans again after the prompt | Leaves the window between two calls, which `--yes` has too |
| A hash of the plan | Cannot say what has changed, and would refuse a survivor whose log has grown |
| Require a plan in each confirmed call | Breaks documented callers that never show one |

A replica that is read from a quarantined store can be shorter than the store's report. With the comparison alone, such a
recovery would be refused forever, so a dry run now describes the imported replica once there is one.

**Elsewhere.** `table drop` already sends the table's ID. The other prompts show only their arguments.

**Cost.** None on the request path. The operator repeats a refused command. A manager of 0.3.0 ignores the field.

**Tests.** `TestConfirmedRecoveryIsRefusedIfItsPlanHasChanged`, `TestConfirmedDiscardIsRefusedIfMoreKeysAreLost`.
