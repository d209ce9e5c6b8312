# Go: a generated default erased unknown fields of a state

**Found by** an independent test of the SDK. A state's `UnmarshalJSON` gave a missing ID a random value. The next step
committed without a stored field that the type lacks.

**Cause.** To learn whether a decoder reads a field, the codec replaces the field and compares the results. With a
generated value they always differ, so every field counted as read.

**Fix.** A field is read if a Boolean or an array in its place is an error, unless it is one under any name. Otherwise one part
of the result must differ 16 times, while the unchanged state gives the same part 16 times. Any other field is unknown: it stays at the top level, and fails the
step below it.

The first fix repeated the decoding once, and had only the Boolean. An independent test of it found both faults: a random
choice of two values still lost the field in 7 of 30 states, and a renamed Boolean field beside a random ID failed every step.

The second fix took every error as evidence, and compared whole results. Another independent test showed that a decoder through
`map[string]bool` then loses fields, and that a `json.RawMessage` beside a random ID still failed.

A random differential test against 0.3.0 showed what that rule had broken: after a decoder had turned a map of times into a list, its keys counted as unknown. A field is therefore also
read if an invented sibling with its value always adds to the result (`TestKeysOfMigratedMapAreRead`).

Trying every probe had also made a step with 10 unknown fields and 0.9 MB exceed the handler's timeout, as the same test found. A probe whose result equals the baseline now needs no
comparison of leaves (`TestUnknownFieldCostsFewDecodings`).

**Cost.** Seven decodings for each unknown field of a type with `UnmarshalJSON`, where 0.3.0 needed one, and 35 more for one that is read as `any`.

**Tests.** `TestGeneratedDefaultLosesNoUnknownField`, `TestRandomDefaultNeitherBlocksMigrationNorLosesField`,
`TestUntypedDecodersEraseOnlyFieldsThatTheyRead`.
