# Python: the codec dropped or altered values

**Found by** two independent tests of the SDKs, in plain use.

| How it showed | Cause | Fix |
|---|---|---|
| Three charges of 500 left 500, for `billed_cents = 0` without an annotation | An instance attribute was exempt if the class had that name | The registration refuses class-level data and slots that are no fields. A step exempts only a `cached_property` |
| `b'"SHIP"'` arrived as `b'Hr\x0f'` through `bytes \| None` | The sender chose raw bytes by the value, and the receiver by the annotation's identity | `is_raw` resolves `NewType` and `Annotated`, and refuses `bytes \| None`. A handler's result must agree with its annotation |
| 09:00 in New York plus a day was 10:00 in a later step | Only the offset was stored | A `tzinfo` needs a fixed offset |
| A `Counter` was a `dict` in the next step | `isinstance` | Exact types |
| A time of Go lost its nanoseconds | `datetime` has microseconds | A subclass carries the digits through copies, arithmetic and the encoding |
| `refund(step)` committed a full refund for `{"only_cents": 500}` | The input was not read | It must be empty, `null` or `{}` |
| `None` for `limit: int \| None = 10` arrived as 10 | None and an omitted input were both no bytes | None is `null`, and each sender can omit the input |
| Three steps saw three values of a generated default | A top-level field with an unknown member kept its stored form | The decoder adds each default to the stored object that lacked it |
| Go's `null` for bytes, and its `1e19` without an exponent, were refused | Too narrow checks | Both are accepted |

The common cause was that the converters tested for known bad cases.

| Rejected | Why |
|---|---|
| Compare each value with its decoding | Equal times can differ in zone, and a dataclass ignores class attributes |
| Refuse nanoseconds | Nearly every `time.Now()` of Go has them |
| Keep the nanoseconds in the `tzinfo` | `datetime.now(time.tzinfo)` and `replace(microsecond=0)` would get them too |
| Store the zone's name | Go and TypeScript could not read the text |

**Cost.** Programs that relied on one of these now fail at the registration or in the step, with the remedy in the message. A constant in a dataclass needs `ClassVar`.

**Tests.** `test_values.py`, from `test_attribute_that_is_no_field_is_refused` to `test_random_state_is_restored_or_refused`, and `TestCorpusThroughEveryPairOfSDKs`.
