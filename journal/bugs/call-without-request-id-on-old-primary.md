# The HTTP port committed a call without a request ID on a primary of 0.1.0

**Found by** an independent test of the HTTP port during an upgrade. A resent call would bill twice.

**Cause.** The port marks such a call as read-only, and 0.1.0 ignores that field. A first guess blamed 0.2.0, which knows it.

**Fix.** The call is refused if the primary's connection has wire version 1.

**Cost.** While a primary runs 0.1.0, a query over a newer node's HTTP port needs a request ID too.

**Test.** `TestCallWithoutRequestIDIsNotSentToFormat1Primary`.
