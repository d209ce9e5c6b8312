# TypeScript accepts an integer that its float only approximates

**Found by** an independent test of the SDKs. **Not fixed.**

**Symptom.** The input 1234567890123456800 is accepted, and `BigInt` of it is 1234567890123456768. The number is stored, printed and sent on with its original digits.
Its neighbours are refused.

**Cause.** A number counts as exact if it is the shortest form of its nearest float. `JSON.stringify` and Go write that float with exactly these digits, so the text does not tell an integer from a float.

| Option, by reading | Result |
|---|---|
| Refuse it | TypeScript cannot read its own `Date.now() * 1e6` or a Go `float64` of that size, and a stored state that has one stops its workflow |
| Also write such floats with an exponent, or with their exact digits | Stored states and earlier SDKs still have the old form. A Go `int64` refuses the exponent, and earlier TypeScript workers refuse the exact digits |
| Decode it as a `bigint` | A value that was a `number` returns with another type |

Each breaks valid programs and stored data. A string is the way to carry a 64-bit integer.

**Test.** `an integer that its float only approximates is refused` is expected to fail.
