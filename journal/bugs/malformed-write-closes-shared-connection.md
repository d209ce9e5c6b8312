# One malformed HTTP write closed the connection of all tables

An independent test of access control found it. A binary write that ended with a malformed unknown field timed out with an unknown outcome, and all queries of another table through that node timed out too.

**Cause.** The gateway's decoder skips unknown fields leniently and keeps their bytes, and the primary's is strict. The primary closed the gateway's shared connection, with an error that named no request, so the gateway repeated the write 7 times a second.

**Fix.** A malformed request with a readable ID fails alone, with `invalid_argument`. Making the two decoders agree would have fixed this input only.

**Test.** `TestBadInput/refused_requests`.
