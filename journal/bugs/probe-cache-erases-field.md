# Go: an old worker erased a field of a list's element

**Found by** an independent test of the Go SDK. In a list of a tagged union, one kind of element read `FeeCents` and another did not. An old worker's append erased the fee of the second kind.

**Cause.** The answer to "does the decoder read this field?" was cached by path and field names, to save a decoding of the whole state for each element. It depends on the element's values.

**Fix.** Each element is probed, which [an excerpt](probe-takes-quadratic-time.md) makes affordable.

**Test.** `TestFieldThatAnotherElementReadsIsUnknown`.
