# All SDKs rounded long decimals

**Found by** an independent test of the SDKs. A Python or TypeScript step that changed another field turned the unknown field 1234.567890123456789012 into 1234.567890123457.
Go did the same in an `any`.

**Cause.** The checks for rounding covered only integers.

**Fix.** A number is rounded if the shortest form of its nearest float has another decimal value. Go then decodes a `json.Number`. Python keeps the text of an unknown field,
and refuses the number in `Any` and `UnknownFields`. TypeScript refuses it, because Node.js 20 has no `JSON.rawJSON`. A field that is declared as a float gets the nearest one.

**Cost.** TypeScript also refuses 0.10000000000000001, which C's `%.17g` prints for 0.1: it cannot be told from a decimal of 17 digits. Python's codec takes 186 µs instead of 171 µs for a step on a state of 20 records with a float each.

**Not changed.** TypeScript stores -0 as 0, which `===` and JSON's numbers do not distinguish. Ordinary arithmetic such as `0 * -1` yields it, so a refusal would fail correct programs.

**Tests.** `TestCorpusThroughEveryPairOfSDKs`, `TestNumberInInterfaceKeepsItsValue`, `test_unknown_number_keeps_its_digits`, and "a number that JavaScript would round fails the step".
