# A type for each peer message

## Problem

`PeerMessage` has 27 fields for 16 message types, and `index`, `round` and `hint_index` mean something else in each. The
compiler accepts a handler that reads a field which its sender never sets. Only the comments in `replica.proto` say which
fields belong together.

A `oneof` would change the encoding, and release 0.1.0 must read these messages during an upgrade. So typed messages can
only be Go types that are filled from the decoded `PeerMessage`, or by a hand-written decoder.

## Measurement

`go test ./proto/keelson/wire/v1 -run '^$' -bench PeerMessageDecoding -benchtime 200ms` decodes a message into a reused
`PeerMessage`, as `nodeserver/peers.go` does, and delivers it in three ways. These are nanoseconds for each message, as the
median and range of seven alternating runs. The core, of an AMD EPYC, was shared with other work, hence the wide ranges.

| Message | Flat | Typed, on the handler's stack | Typed, in an interface |
|---|---|---|---|
| APPEND with one entry of 200 bytes | 238 (172 to 278) | 212 (160 to 289) | 324 (211 to 390) |
| APPEND_ACCEPTED | 36 (25 to 43) | 44 (40 to 47) | 114 (80 to 117) |
| CONFIRM | 28 (22 to 39) | 57 (54 to 67) | 95 (75 to 112) |
| Additional allocations | | 0 | 1, of 64 to 160 bytes |

- **In an interface**, the form in which a typed message could wait in a shard's queue, each message costs 70 to 85 ns and an
  allocation more. Acknowledgements and confirmations allocate nothing today. An unbatched write with three replicas takes four
  messages, so about 0.3 µs: 2% of the 13.7 µs of a `kv` operation. That is computed, not measured on a cluster.
- **On the stack**, the conversion costs at most 30 ns, and for APPEND less than the noise. The expectation that any conversion
  would be too expensive was wrong.
- A hand-written decoder for each type was not built. It would be a second implementation of the wire format.

## Decision

`PeerMessage` stays flat.

The interface is rejected for its measured cost. The stack variant is affordable, so its rejection is a judgement: the transport,
the shard queues and the simulator's filters would still carry the flat message, and 16 structs with a conversion in each
direction would stand beside it. A field that a conversion forgets is silently zero, which is the mistake that the types
should prevent.

If the wire format changes for another reason, a message for each type, selected by the frame type and pooled, needs no conversion.
