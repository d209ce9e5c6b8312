# Retries for one receiver delayed other senders' first messages

An independent test of requests had 1,000 senders wait with a delayed message for a receiver at its limit of timers. Its inbox was empty, but 0 of 10 requests arrived within 20 s.

**Cause.** After 16 failures a partition started only 16 transfers a second for that receiver, from one queue in which new messages followed all overdue retries.

**Fix.** A receiver has one limit and one queue for first attempts, and another for retries. Only the retries pause.

**Cost.** A receiver that refuses everything gets each message once without a pause, 16 at a time from each partition. `TestBusyReceiverDelaysNoOtherReceiver` had counted those against the 16 a second.
It now applies that limit to the retries, and also bounds the transfers in progress.

**Test.** `TestRetriesDelayNoFirstTransferToSameReceiver` fails without the fix.
