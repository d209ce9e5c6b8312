# Go: a set that encodes in map order counted as a change

**Found by** an independent test of the Go SDK, with a set whose `MarshalJSON` ranges over its map. A completed workflow refused a call that only read. If the state
also had its own `UnmarshalJSON`, every change failed. Both were in 0.3.0.

**Cause.** Encodings were compared byte by byte.

**Fix.** Two encodings with the same counts of each byte are decoded, and count as equal if the values are deeply equal. The counts keep that decoding out of nearly every real change.

A random differential test of this fix found the same byte comparison in two more places. The set's order hid a generated value, which a step that only emitted then did not store, and
made an untouched field with an unknown member fail the step. Both now ignore the order, and a field counts as unchanged only if the decoded values are equal.

**Tests.** `TestEncodingOrderOfSetIsNoChange`, `TestEncodingOrderOfSetHidesNoGeneratedValue`, `TestEncodingOrderOfSetChangesNoField`.
