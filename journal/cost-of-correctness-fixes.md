# What the correctness fixes cost in throughput

Commit 2d6563a against bf50c95, on an idle 32-core EPYC: `keelson dev` and `keelson bench -d 4s`, three alternating runs of each commit.
The figures are operations per second.

| Workload | 2d6563a | bf50c95 |
|---|---|---|
| Key-value | 271,703; 274,802; 284,164 | 286,483; 283,706; 280,818 |
| Scan | 24,378; 26,870; 26,626 | 27,519; 27,262; 27,326 |
| Workflow | 152,782; 154,168; 130,939 | 163,164; 158,884; 159,484 |
| Key-value over gRPC | 56,191; 54,466; 56,118 | 57,110; 58,845; 54,889 |
| Large values | 777; 866; 810 | 955; 773; 783 |

No workload is slower by more than the spread of its runs.

A second comparison, against 36cd039, is unusable: other work starved the machine, and runs of one commit differed by a factor of four.
So the fixes after bf50c95 are not timed, and neither are sink deliveries and messages between workflows.
