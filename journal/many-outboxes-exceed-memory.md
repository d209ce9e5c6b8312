# Describing a workflow with very many outboxes exceeded `--memory`

An independent test of the clients gave one workflow of a paused table messages for 800,000 receivers. `describe` and `cancel` timed out, and took the
primary to over 400 of 256 MiB.

**Cause.** Both, and `retry`, loaded all outboxes of the workflow in one event.

**Fix.** They read pages of 1,024. `cancel` needs only the first. `describe` adds up the others, with a round of confirmation for each, so that sum is no
snapshot. `retry` ends their backoffs after its response. A limit on a workflow's outboxes would have failed steps that work today.

**What remains.** A purge still loads them all, to delete their schedule entries. Deleting pages beforehand would apply a part of a purge that can still be
refused; it needs a stored job. `TestPurgeReadsOutboxesInPages` is expected to fail.

**Test.** `TestCommandsReadOutboxesInPages` fails without the fix.

A later review considered a purge that reads only the first page, and did not build it: the undelivered effects in the response and in the partition's
count would be wrong, and the remaining schedule entries contain the purged key.
