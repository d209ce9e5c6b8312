# Go: a committed call with an undecodable output looked as if it was not applied

**Found by** an independent test of the clients. A worker changed the type of an output field. The charge committed, and
`Method.Call` returned a plain error, for which `IsOutcomeUnknown` is false.

**Cause.** The typed wrapper made its errors with `fmt.Errorf`, outside the client's classification.

**Fix.** It returns `ErrAlreadyExists` with `OutcomeUnknown`, as for a purged reply. An input that cannot be encoded is
`ErrInvalidArgument`. There is no cost.

**Test.** `TestUndecodableOutputIsNotReportedAsNotApplied`.
