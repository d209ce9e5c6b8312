# Describing a workflow with very many outboxes exceeded `--memory`

An independent test of the clients gave one workflow of a paused table messages for 800,000 receivers. `describe` and `cancel` timed out, and took the
primary to over 400 of 256 MiB.

**Cause.** Both, and `retry`, loaded all outboxes of the workflow in one event.

**Fix.** They read pages of 1,024. `cancel` needs only the first. `describe` adds up the others, with a round of confirmation for each, so that sum is no
snapshot. `retry` ends their backoffs after its response. A limit on a workflow's outboxes would have failed steps that work today.

A purge loaded them all too, to count their effects and to delete their schedule entries. It now counts in pages and changes nothing until the last one.
Each step and delivery corrects the count of the pages that were read, so the response and the partition's counter stay exact. The schedule entries of those
pages stay until they are due, and the visit of an entry without an outbox deletes it. Deleting pages beforehand would apply a part of a purge that can still be refused.

**Cost.** A purge takes a round of confirmation for each 1,024 outboxes, and later a log entry for each outbox of the earlier pages.

**Tests.** `TestCommandsReadOutboxesInPages` and `TestPurgeReadsOutboxesInPages` fail without the fix. `TestPurgeInPagesCountsConcurrentChanges` has the count.
