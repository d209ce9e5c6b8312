# The batches of gRPC workers were in no memory budget

**Found by** an independent test of access control. 128 streams that each uploaded 8 MB in 8 s took a node with `--memory 512MiB` to 1,300 MiB.
So did 16 registrations with 4 million empty method names.

**Cause.** The stream of `WorkerService` bypassed the budget of unary calls, and had none of its own. The limit on a batch's fields counted two
levels, and the methods and resident IDs of a type are on the third.

**Fix.** The body of a stream reads each message's header, and charges a message above 8 KiB until the handler asks for the next. One that does
not fit waits, as on the native port: the wait counts as a sign of life, and the wait and the transfer together have 30 s. The field limit includes the lists of
a registered type. A valid registration has at most 10,000 names, so none is affected.

**Cost.** Streams that share one HTTP/2 connection also share its window of 1 MiB, so a waiting stream can stall the others of a multiplexing proxy.

**Left.** The 128 streams now peak at 340 MiB. Each waiting connection still holds its window of 1 MiB outside the budget, so many hundreds of workers that upload large batches to one node at once can exceed a small `--memory`.

**Tests.** `TestStreamHoldsTheBudgetFromHeaderUntilNextRead`, `TestWorkerStreamsTakeTurnsAtTheirBudget` and `TestFieldLimitCoversTheListsOfARegisteredType`.
