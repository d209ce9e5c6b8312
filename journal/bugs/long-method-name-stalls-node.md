# A long method name took a core for minutes

An independent test of access control found it. A denied admin call whose method was `x` and 6.7 million periods kept a core busy, quadratically: 46 s for 2 MB. Five of them made the node refuse every admin change and purge.

**Cause.** The audit record looked the name up in the protobuf registry, which hashes it again after removing each component. The call held its size in the budget of audited requests before any authorization.

**Fix.** A method's name has at most 1 KiB, and a table is resolved by that much of its name. The first version refused a longer table name, which an independent test of the fix saw clients retry until their timeout. A call that will be denied waits for no record, and so takes nothing from that budget. A denial quotes at most 256 bytes of a table's name: one of 8 MB had cost 160 MiB.

**Test.** `TestBadInput/refused_requests`. It costs a permitted, audited call one more check of its grants.
