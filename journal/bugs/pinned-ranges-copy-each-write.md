# Each running scan had its own copy of every write to its range

**Found by** an independent test of storage. 200 scans of 10 items beside batch writes to the same partition key took a node with `--memory 320MiB`
to 445 to 518 MiB, and 64 table scans beside large writes took it to 992 MiB.

**Cause.** A load records the mutations of its range until its event ends. The pending range is the whole query, whatever its limit. Each range
cloned each mutation, and the budget counted none of that.

**Fix.** The ranges share one copy, and each load is charged for it, up to its allowance. Beyond that the range ends before the mutation. A page
that lies before the written keys therefore needs no second read. If the event does need the rest, its next round has eight times the room, so it
finishes under any writes. A load is also charged for the rows that it copies from the memtable. `Budget.AssertInvariants` recomputes the budget from the live loads.

Reading the whole range again was rejected: under steady writes beyond the page, every round would fail.

**Tests.** `TestWritesBeyondThePagesOfScansAreNotCopiedForEach`, and `TestScansBesideLargeWritesFinishWithCurrentRows`, which compares random scans with a model.
