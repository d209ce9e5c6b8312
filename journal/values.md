# Users' values in the SDKs

## Problem

Release 0.1.0 passed values to `encoding/json` and `JSON.stringify`. A worker with old code erased the field `DutyBilled`, and
the new code billed again. `{"amount_cents":500}` billed 0 cents, a `Set` became `{}`, and a timer for the year 9999 was
clamped to 100 years. Every call succeeded. `test/values` and the conformance suite reproduce each.

## Every conversion

| Conversion | Found beyond the reported cases |
|---|---|
| Go state | conflicting embedded fields vanish; an embedded `time.Time` hides its siblings; a `big.Int` in a map becomes `{}`; an `int64` in an `any` is rounded; a local mean time shifts by its offset's seconds |
| Go input, `Effect.Decode` | `null` becomes 0; the last duplicate field wins; a long array is cut; `WithDelay` on a call is ignored |
| TypeScript state | a shared result of `createState` leaks between workflows; a random default is not stored by a step that only emits; an `int64` from Go is rounded; a `Date` returns as a string |
| TypeScript arguments | keys that differ in an unpaired surrogate become one; an `undefined` sort key is the empty key; an `undefined` version means "absent"; a buffer can change before it is sent |
| Times | `UnixMicro` wraps for the year 300,000; a negative or huge `HandlerTimeout` is clamped |
| Command line | an unset shell variable in `--request-id`, `--table` or `--file` selects the default |
| HTTP | nothing: protobuf JSON already refuses unknown fields, duplicates and invalid UTF-8 |

## The Go codec

`encoding/json` has no option for invalid UTF-8 or duplicate names, and a check after each step would need a second decode.
`github.com/go-json-experiment/json` mirrors the `encoding/json/v2` of Go 1.27, has each of these as an option, and decodes
faster. With its v1 options the bytes are the same, so no stored state is rewritten; a test compares them. It does not know
the standard library's `json.Number` on Go 1.26, which needed a function of our own.

| µs a step, three alternating runs | 21 B | 1 KB | 53 KB |
|---|---|---|---|
| 0.1.0 | 2.6, 1.8, 1.7 | 15, 21, 15 | 620, 616, 579 |
| Now | 2.5, 1.5, 1.5 | 14, 8.4, 8.4 | 411, 280, 283 |
| Now, with an unknown field | 15, 11, 12 | 118, 110, 116 | 6,267, 5,006, 6,015 |

A strict decode detects unknown fields for free. Only then are the stored, the decoded and the changed state parsed and merged,
and the result is decoded again as a check. That path is not optimized; an embedded map avoids it.

## Whose unknown field is it?

A Go value cannot carry what its type lacks, and the SDK sees only the state before and after.

| Option, on paper | Assessment |
|---|---|
| Fail every step that meets an unknown field | Safe, but a rollback would stop those workflows for good |
| Merge by path | Removing the first element of a queue gives its `DutyBilled` to the second. Worse than the bug |
| Require a map for unknown fields in every struct | Exact, but not the default that users get. Kept as the remedy |
| Merge where the owner is evident, and fail otherwise (chosen) | Unchanged elements match by value, and changed ones by address |

JSON alone cannot tell `queue = append(queue[1:], next)` on one element from a change in place, hence the addresses.
`queue[0] = other` keeps the address; it is refused if no string survives, and otherwise counts as a change, as does an
assignment to a struct field. No comparison of two states can do better there.

An `UnmarshalJSON` method hides unknown fields from the strict decode, so such types always compare encodings. A field that
the method migrates looks unknown, and would be migrated again by every step. A decode without the field tells the two apart.

## TypeScript defaults

Merging `createState` into the stored state brings back every field that a handler has deleted, such as an entry of a
dictionary or a field of another variant of a union. Refusing those deletions would break common code, so the state records
them in `$removed`. States that 0.1.0 stored have no such record, and get those defaults once.

The first version cost twice the CPU time of 0.1.0 for 53 KB: 987 to 1,347 µs against 618 to 688. It checked each string
for surrogates, and parsed the stored text again whenever it had a space, to see through another SDK's formatting. It now
searches the encoded text once and looks only at the first difference.

| µs a step, four alternating runs | 21 B | 1 KB | 55 KB |
|---|---|---|---|
| 0.1.0 | 5.8, 9.2, 7.2, 11.8 | 24, 23, 27, 29 | 563, 764, 768, 691 |
| Now | 11.1, 10.1, 8.3, 13.1 | 24, 23, 25, 30 | 560, 633, 814, 627 |

## The merge was wrong: 0.3.0

Both merges above guessed, and both billed wrongly on ordinary code.

| Code | Result in 0.2.0 |
|---|---|
| TypeScript, one version: `totals = {EUR: 0}` after the totals got `USD` | `USD` is not in `createState`, so it looked like a newer worker's field, was copied back, and was billed twice. 0.1.0 was right |
| Go, an old worker: delete an element and append another | `append` reuses the address, so the new charge inherited `DutyBilled` |
| Go: assign a new payer | It got the old payer's IBAN. The page even documented that |
| Go: zero a struct with `omitzero` | Its unknown fields vanished |

The wrong guess was that "evident" owners exist. Two states cannot tell a change from a replacement, and an address is no identity.

| Option | Assessment |
|---|---|
| Tighten the matching | Every rule has a counterexample of the same shape |
| Fail every step that meets an unknown field | A rollback after adding one top-level flag, the common case, would stop the workflow |
| Merge by top-level field, and fail if a changed one holds an unknown field (chosen) | The state itself has an identity, so its own fields need no guess. Nested structs use the `Unknown` map, as protobuf does |

The price is an upgrade step: a nested field that was removed from a type now blocks changes until the struct has the map.
TypeScript needs nothing, because its objects carry their fields.

Three details need care:

- **A migration at the root.** `{"Version":1,"Amount":5}` decodes to version 2 and 500. Keeping the "unchanged" `Version` beside a new
  `Amount` would multiply it again. For such types the merged state is decoded as a check, and else rewritten completely.
- **Fields behind `UnmarshalJSON`.** Removing a field to see whether it is read cannot tell an unknown field from a known one that is
  zero and omitted. Replacing its value with a Boolean can.
- **`Id` and `ID` in one struct,** with one omitted: a match without regard to case gave one the other's bytes.

Unchanged fields keep their bytes only while the state may have an unknown field. Doing it always needs a second encoding in every step,
as the slower rows below show, to preserve spaces, number formats, and a `null` that the type reads as zero.

### Like `encoding/json`, measured

"With its v1 options the bytes are the same" rested on one hand-written struct, and two of those options were off. With the property
test's generator, 0.2.0 refused or encoded differently 147,424 of 299,359 random types; the generator favours hard cases.

| Option, on paper | Assessment |
|---|---|
| `encoding/json` itself | It has no `Unknown` map and no strictness, and 0.1.0 shows that it takes twice the time |
| The library's two legacy options, always | They parse every input twice, drop the path from errors, and turn a `big.Int` in a map into `{}`. They still call `AppendText`, and cannot read the keys of 0.2.0 |
| Legacy errors and hooks only for the types that need them (chosen) | Ordinary types run the same code as before |

One run beside a copy of the 0.2.0 codec, on those 299,359 types: every encoding equals that of `encoding/json`, and all 169,087
states that 0.2.0 could store and read decode to the same value. One comparison failed in the test's reference, for a type that
`encoding/json` cannot read back. The property test found one bug in the new code, the `string` option on an `any`.

A key type can make the two releases ambiguous, such as an integer that marshals as another quoted integer. Nothing can resolve that.
A tag name that `encoding/json` ignores has two stored spellings, so it is refused.

| µs a step, three alternating runs | 21 B | 1 KB | 53 KB |
|---|---|---|---|
| 0.2.0 | 2.9, 2.0, 1.7 | 9.5, 10.1, 8.9 | 315, 342, 309 |
| 0.3.0 | 1.6, 1.4, 1.8 | 9.0, 7.9, 12.2 | 304, 262, 423 |
| 0.2.0, with an unknown field | 15, 12, 12 | 221, 107, 114 | 5,764, 5,199, 5,680 |
| 0.3.0, with an unknown field | 6.5, 5.1, 6.3 | 25, 21, 21 | 766, 636, 792 |

Seven more runs on a saturated machine had medians of 3.3, 20 and 741 µs before, and 3.5, 21 and 721 µs after, with equal counts of
allocations. With an unknown field, the largest step makes 85 allocations instead of 33,350.

## CPU time of a step

The Go SDK's time for a step that decodes an input and the state, and encodes the state, a payload and an output. These are
medians of three runs of `go test ./workflow -run '^$' -bench Step` on one core of a shared 32-core machine, with the SDK of commit 2d6563a.
A later SDK encodes a state without an unknown field once more.

| State | 21 bytes | 1 KB | 53 KB |
|---|---|---|---|
| Without an unknown field | 1.6 µs | 9.0 µs | 0.30 ms |
| With one at the top level | 6.3 µs | 21 µs | 0.77 ms |
