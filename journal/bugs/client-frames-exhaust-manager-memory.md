# A client's frames took a manager member to 4.7 GiB

An independent test of access control found it, with the lowest grant and 24 writes of 4 million empty mutations each.

**Cause.** A member serves no client, but decoded each request to learn the ID for its refusal, without the limit on fields that a node applies. An empty mutation takes 2 bytes encoded and about 80 decoded.

**Fix.** The member reads only the ID. Refusing clients in the handshake would have changed the error that they show.

**Test.** `TestBadInput/requests_to_a_manager_member`.
