# Go: a migration of a large map never committed

**Found by** an independent test of the Go SDK. After a field of a map's values was renamed in `UnmarshalJSON`, each step on 5,000 entries exceeded the handler's
timeout. With a decoder that asserted the field's type, each step panicked.

**Cause.** The probe for unknown fields decoded the whole state for each entry, and passed invented values to the decoder without a `recover`.

| Option | Verdict |
|---|---|
| Extend the cache of arrays to maps | That cache [lost data](probe-cache-erases-field.md) |
| Decode only the outermost value that has the method | Exact, but quadratic again if the state's own type has one |
| Probe all elements in one decoding | An error names only the first element |
| Decode an excerpt: the path to the field with its siblings, but only one element of each collection | Chosen |

The excerpt can only show that a field is read. Otherwise the whole state is probed, which normally ends the step with its error. A panic counts as a refusal of the value.

An independent test of this fix found it quadratic again beside a string of 400 kB, and with a decoder that checks a count against the list's length.
The second fix left out long strings, and without a decodable excerpt cached the answer by field names. The next test made it quadratic with 250 strings of 900 bytes, and lost
a field of a tagged union through that cache. Now an excerpt has at most 4 KiB. Without one, the whole state is probed for each element that has new field names, or one of
the first 32 values of any field, which covers the tag of a union (`TestFieldThatAnotherElementReadsIsUnknownBesideDependentField`). A union with more tags than that, whose
variants have equal field names, could still be misjudged there.

A third test lost a field whose tag was in the parent object, and was quadratic for elements that hold maps, whose keys counted as field names. The values that decide
are now the members of every object on the path (`TestTagOfParentDecidesWhetherFieldIsRead`, `TestElementsWithMapsMigrateInLinearTime`). Probing each element had also exposed an old flaw:
only the first accepted probe was compared, which a decoder took for the zero value, like a stored `""` (`TestRenamedFieldWithZeroValueIsRead`).

**Cost.** A few decodings of the excerpt for each migrated field, in the one step that stores the migration.

**Tests.** `TestMigrationOfCollectionTakesLinearTime` and `TestMigrationBesideLargeOrDependentFieldTakesLinearTime` count decoded bytes. `TestProbeThatPanicsDecoderFailsNoStep`.
