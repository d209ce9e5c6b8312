# One interrupted S3 response failed `backup restore`

**Found by** an independent test of the operator's commands, with a proxy that cuts connections.

**How it showed.** The command ended at once with exit code 4 and "list restores/ ... unexpected EOF".

**Cause.** Errors of the header's read and of the claim of a version epoch are final, so that a wrong URL or a denied write is reported at once. That relies
on the AWS SDK's retries, which end once a response's body has begun. The header's read affected every command with a URL.

**Fix.** Each listing and each read is tried three times if its body ends early or its connection is reset.

**Cost.** A response that always ends early fails one second later.

**Test.** `TestCommandsSurviveInterruptedResponses`.
