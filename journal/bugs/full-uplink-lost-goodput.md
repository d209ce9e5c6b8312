# A Go client on a full uplink lost over half of its goodput

**Found by** an independent test of overload control. One client offered 600 calls/s with a timeout of 2 s to an uplink of 4 Mbit/s, which carries 230. It reached 29 to 48% of that, and the client of 0.5.0 100%. With a timeout of 300 ms, both often had almost no success.

**Cause.** A call that timed out freed its permit, although its bytes were still in the socket, and its late response was dropped. Once the queue exceeded the timeout, the window got no samples, and timeouts admitted new calls as fast as the link drained.

**A wrong guess.** The tolerated queue of half the timeout was blamed. It is unchanged.

**Fix.** A cancelled call keeps its permit until the node has answered it or a later request, and its response is a sample.

**Result,** one run each on a shared machine. With 2 s, the goodput was 37% in the first 5 s, and 93 to 108% in each further 5 s. With 300 ms it was 94 to 101% throughout.

**Test.** `TestCancelledCallKeepsItsPermitWhileItIsInTheNetwork`.
