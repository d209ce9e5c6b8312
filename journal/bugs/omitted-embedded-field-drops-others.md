# Go: an embedded field with the tag `json:"-"` dropped all other fields

**Found by** an independent test of the SDK. A struct of such a `time.Time` and an amount was stored and billed as a time.

**Cause.** The search for promoted marshal methods visited only the fields that JSON encodes. A tag does not stop a promotion.

**Fix.** It visits every embedded field, so registration refuses the type. There is no other cost.

**Test.** `TestLossyTypesAreRefused`.
