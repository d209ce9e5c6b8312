# A certificate file without its intermediate replaced a working chain

**Found by** an independent test of credential files.

**How it showed.** The certificate file was rewritten with the same leaf and no intermediate. The node loaded it, and
every new connection failed.

**Cause.** A reload verified the pair only if the leaf had changed. That exception lets an operator stop trusting an
authority before its certificates are replaced, but it also passed a changed chain.

**Fix.** The exception needs the whole chain to be unchanged. It costs nothing.

**Test.** `TestSameLeafWithoutIntermediateKeepsPreviousChain`.
