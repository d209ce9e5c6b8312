# Transport: sends that never block, dead connections and connection floods

Figures are from a 32-core AMD EPYC VM that other jobs kept busy.

## Sends that never block

Shards send while they hold a lock, so a send must not wait for a peer. `Enqueue` marshals into pooled chunks, and `Flush`
makes one non-blocking write; only what the kernel refuses goes to a temporary goroutine. `crypto/tls` cannot resume a
partial write, so it writes into memory and the same path sends the ciphertext. An idle connection holds one goroutine and
a 4 KiB read buffer.

## Recovery from a split

TCP doubles its retransmission interval, so a connection can stay silent after a heal for about as long as the split
lasted. `TestClientReconnectsAfterSplit` drops all packets for 3.5 s, and times the pending call from the heal:

| Option | Three runs |
|---|---|
| Kernel defaults | 3,028 / 2,937 / 2,990 ms |
| `TCP_USER_TIMEOUT` of 1 s, and a new SYN every 300 ms (chosen) | 157 / 135 / 144 ms |

Pings on every connection would do the same, but cost an idle node CPU for each of its 64 peers. The client pings only a
silent connection with pending calls, so that TCP has unacknowledged data to time out.

The price: Linux also applies the timeout to a receive window that stays closed. A receiver that reads nothing for 1 s
while megabytes wait for it loses the connection. Every protocol above resends.

## Limit on incomplete handshakes

Refusing new connections at the limit would let 1,024 silent ones lock out the peers, so the first version closed the oldest
instead. That livelocked under honest load, because accepting is faster than a handshake: 2,000 starting clients, which need
6,000 connections, dialled 53,275 times with `GOMAXPROCS=2`. Now accepting pauses at the limit, and a handshake is closed only
after 500 ms: 15,658 / 12,176 / 13,994 dials, and the storm takes 3.1 s instead of 6.1 s.

## Memory

A frame above 64 KiB waits for a share of one budget before it gets a buffer. Small frames never wait. With 2,100 MiB of
incomplete frames and bodies offered to one node, its live heap grew by 259 to 312 MiB in five runs, and small writes
kept succeeding. It grew by 553 MiB while HTTP bodies were charged as their bytes arrived: all of them took a part of the
budget and a buffer, and then failed. A declared length is now charged at once.

A size limit does not bound the decoder: an empty mutation has 2 bytes encoded and about 80 decoded. Writes above 8 KiB have
their fields counted first.

## Routing table

A partition takes 32 bytes, with nodes as 32-bit references: 3.2 MB for 100,000 partitions on 1,000 nodes. A route as a
protobuf message has about 61 bytes, so a full update would have 6 MB and decode into 100,000 objects. As packed varints it
has 1.1 MB, and sending and applying it takes 7 ms and 58 allocations. Deltas keep the message form and come from a bounded log
of changed keys.
