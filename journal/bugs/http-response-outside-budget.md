# Unread HTTP responses were in no memory budget

**Found by** two independent tests of the HTTP port. 700 unread `Describe` responses took a node to twice `--memory`. A
refused scan page had no `Keelson-Outcome`.

**Cause.** Each method charged its own response, and only gets and scans did. They did so after the header was removed.

**Fix.** The one function that executes calls charges every response, and sets the header for a refusal. A call that has
changed something cannot be refused as "not applied", so it gets `unavailable` with an unknown outcome, and its request ID
yields the result. The first version added the response to the request's charge; inputs that fill the budget would then
have dropped every output.

**Cost.** At the budget, a `Call` with an output above its input and 8 KiB must be repeated.

**Test.** `TestEveryResponseIsWithinMemoryBudget`.
