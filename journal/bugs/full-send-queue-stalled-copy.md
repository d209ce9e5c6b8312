# A full send queue stalled a copy for 3 s

**Found by** samples of a repair's rate every 80 ms. In 3 of 4 idle runs, the receivers got nothing for one or two periods of 3 s.

**Cause.** A source invited up to four requests for each copy whatever its link had yet to send. The link's queue takes 32 MiB, or five chunks, and dropped the next without a word. The receiver waited for its timeout,
and then avoided that source for 5 minutes and fell back to the smallest chunks. The first guess was a stall of BBR on the paced link.

**Fix.** A queue refers to the chunk's memory and has no copy of it. A source with a chunk's worth of unsent data invites the next request only when a transmission begins, and with 8 its chunks have the smallest size.
A chunk that is dropped all the same is answered with a refusal.

**Tests.** `TestChunkThatFindsSendQueueFullCostsNoTimeout` and `TestExtentsArriveWithAndWithoutCopies`.

**Cost.** None measured.
