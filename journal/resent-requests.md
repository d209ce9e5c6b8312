# Requests that a proxy resends

## Problem

A gateway deduplicates its own retries with a session, but each HTTP request is a new operation. Behind a proxy that sends
every request twice, release 0.1.0 counted an increment twice and billed a `Call` and a `Send` twice (`test/proxy`).

## Options, on paper

| Option | Assessment |
|---|---|
| Derive a request ID from the body | Merges two intended equal increments |
| Require an ID for every `Call` | A read with an ID is logged, so every query would cost a write |
| Require it where a repetition changes the result (chosen) | Only the primary knows whether a step changes something, so the gateway marks the call as read-only and the primary refuses the result |

A primary of 0.1.0 ignores that mark and behaves as before, so it needs no cluster version.

`Retry` with `skipMessage` was of the same kind: its repetition discards the next failing message. It had no request ID at
all. The first version checked for the ID before the authorization, so a reader got 400 in place of 403.

## Whose error is it?

The TypeScript client believed any error with a `grpc-status`, but Envoy sends that too. Only errors from the gateway's
client had the header `Keelson-Outcome`. Now every error of a node has it, and an error without it is an unknown outcome.
A node's own "not applied" can also describe only a proxy's second attempt. Envoy numbers its attempts, and the gateway
then says "unknown". A proxy that does not number them can still turn a lost success into a refusal that precedes the
deduplication, such as overload; a repetition with the same ID returns the true result.

## No header of a proxy counts

Envoy omits the attempt count by default, so that gap was the usual case. A conditional write without an ID, sent twice, was applied and reported as not applied.

| Option | Assessment |
|---|---|
| Say "unknown" for every refusal | A caller without a proxy loses a true answer, and so does the history checker |
| Detect a proxy by its headers | Another guess |
| A third value, `attempt-not-applied` (chosen) | It says what the node knows. Older TypeScript clients read it as unknown, which is safe |

`not-applied` remains where it holds for every delivery: reads, invalid requests, and the logged result of a request ID. The TypeScript client cannot know of a proxy either. It throws
`OutcomeUnknownError`, but keeps the node's code and does not retry, so a misspelled table or a full inbox still fails at once.
