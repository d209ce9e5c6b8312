# Go: a step did not store the values that a decoder had supplied

**Found by** an independent test of the Go SDK. A deployment added an invoice number, which `UnmarshalJSON` generated for old states. A step
emitted a charge with that number as its business key, and committed. The next step saw another number, so a repeated charge was billed twice.

**Cause.** A top-level field counts as unchanged if it encodes as it did before the step, and then keeps its stored bytes. That baseline is taken after the
decoder has added its values. A step that only emitted stored no state at all. The TypeScript SDK already handled both.

| Option | Verdict |
|---|---|
| Write every field again | Fails the step if an unchanged field holds an unknown one, which the manual promises to keep. An old decoder that maps a new enum value to "other" would erase it |
| Decode twice, and write again what differs | Misses a fixed default that a later deployment changes, and a random choice of two values half of the time |
| Add the supplied values to the stored bytes, and check that the result decodes to the handler's value | The first fix. See below |
| Write a field again if repeated decodings differ, or if its new encoding only adds non-zero values | Chosen |

An independent test of the first fix found three regressions. A versioned migration was stored as `{"Kilos":5,"Version":2,"Grams":5000}`, which no
version of the type encodes, and whose `Kilos` was unknown from then on. Storing both names of a renamed field took a state beyond 1 MiB. The zero value of a new
`time.Time` looked like a default, and made old workers fail. Each field is now either its stored bytes or its new encoding, and Go's zero values, not JSON's, decide what is new.

A test of the second fix found three gaps. A step that only emitted no longer stored what `UnmarshalText` had supplied, because the baseline was no longer
the stored bytes. Such a step judged the whole state, so one unknown top-level field hid every default. And Go's zero values are not visible inside a `MarshalJSON`
method, so the zero time's text also counts as zero.

A third test found that fixed defaults took a state of 480 kB beyond the limit, that a stored 0 passed for a missing name, that a top-level rename passed for a default, and that
the library's incomplete text after an error was parsed. Fixed defaults are now stored only within the limit and the same JSON kind, and a state with its own decoder is judged as a whole
(`migration_test.go`). Every regression of this fix came from fixed defaults, none from generated values.

A step without any change still stores nothing, so that reads stay reads. A generated value beside a nested unknown field fails the step, like any other change of that field.

A handler that assigned a new field its zero value still stored nothing. [A later fix](assigned-default-not-stored.md) stores zero values too, and also for a step without a change.

**Cost.** Two more decodings of the state, and 16 of an excerpt, in each changing step while the stored bytes lack a field. Only types with `UnmarshalJSON` pay that.

**Tests.** `TestStepStoresValuesThatDecoderSupplied`, `TestRandomZeroValueIsStored`, `TestGeneratedValueBesideUnknownFieldFailsStep`,
`TestUnchangedFieldIsNeverHalfMigrated`, `TestStepThatOnlyEmitsStoresSuppliedValues`.
