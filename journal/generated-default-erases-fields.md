# Go: a generated default erased unknown fields of a state

**Found by** an independent test of the SDK. A state's `UnmarshalJSON` gave a missing ID a random value. The next step
committed without a stored field that the type lacks.

**Cause.** To learn whether a decoder reads a field, the codec replaces the field and compares the results. With a
generated value they always differ, so every field counted as read.

**Fix.** A difference counts only if the unchanged state decodes to the same result again. Otherwise the field is unknown:
it stays at the top level, and fails the step below it.

**Cost.** One more decoding for a field whose replacement changes the result without an error.

**Test.** `TestGeneratedDefaultLosesNoUnknownField`.
