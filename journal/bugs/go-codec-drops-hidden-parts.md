# Go: a protobuf message lost its unknown fields, and a time its location

**Found by** a review of the manual against the codec. The first was documented as an exception, and the second was the same mistake as [Python's](python-codec-alters-values.md).

**Cause.** `unknownFields` counted as an internal field. RFC 3339 has only an offset, so `AddDate` in a later step ignores a change to summer time.

**Fix.** Both fail the step, and the error names the remedy. A time passes if its location has no later transition, or is `time.Local`, which the decoder restores and every `time.Now()` has.

**Cost.** Types with a protobuf message use the hook for library fields. A program that stores or sends `t.In(location)` must convert it.

**Tests.** `TestUnknownProtobufFieldsAreRefused`, `TestTimeWithChangingOffsetIsRefused`.
