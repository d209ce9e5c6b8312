# Metadata for tracing, and options of a call

## Problem

An application joined its client, handler and sink into one trace with an envelope in every input. That broke retries: the input is part of a request's
hash, so the same request ID from a new span failed with `invalid_argument`, although the first attempt was applied. The same trial found that 1,000
TypeScript queries wrote 1,000 log entries, and that a query for a mistyped ID returned the initial state.

## Metadata

| Choice | Options | Decision |
|---|---|---|
| Who passes it on | Each SDK copies it to every effect; or the node does | The node. A worker on generated stubs, or of 0.4.0, then keeps a trace whole without any code |
| Granularity | One map for each effect; or one for a step | One for a step: a span is a step. 1,000 effects cost the worker's result one copy |
| Too large | Drop, or refuse | Refuse what the caller wrote. Drop trace headers, which a service mesh adds without the caller's knowledge |
| Before cluster version 5 | Refuse, or drop | Drop. A tracing library must not fail payments during an upgrade |
| The node's durations in the response | Proposed, for spans of the queue and the commit | Not built. The response is the logged result of a request ID, and is encoded before its commit |

A map is a new way to make a small request decode into much memory: 8 MiB hold over a million entries. The field count that bounds a write now also bounds a call.

The simulator's `resend` family gives the two copies of a call different metadata, and checks the metadata of every billed effect. Hashing the metadata fails at seed 3, and dropping it at seed 15.

## `read_only`

The first idea was to stop logging unchanged results of request IDs that an SDK has generated. That is wrong: a proxy's delayed copy of the call could
run later on another state, and change it, after the caller was told the first result. Only the caller can promise that a call changes nothing, so it is an option, and
the primary enforces it. The Go client then treats no attempt as uncertain, so a failover logs nothing either.

`require_existing` is evaluated when the call is first in its workflow's queue, not on arrival: an earlier call may create or delete the workflow. With a request
ID its `not_found` is a logged result, which `Reason` tells from that of a missing table, so the gateway can report `not-applied`.

## The outcome over gRPC

Java's exception has only the trailers, so a failed condition looked like a proxy's error. Sending `Keelson-Outcome` as both a header and a trailer looks compatible, but
Connect's clients merge the two, and the TypeScript SDK of 0.4.0 would compare `not-applied, not-applied`. It is therefore only a trailer. A program that reads the header
now sees an unknown outcome, which is the safe direction.
