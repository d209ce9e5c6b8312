# Go: a reading call was refused after the state's type had gained a field

**Found by** an independent test of the Go SDK. A completed workflow refused a call that changed nothing, and so did a running one over HTTP without a request ID.

**Cause.** To save an encoding, the state after the step was compared with the stored bytes. Those lack a new field, and differ in format if another SDK wrote them.

**Fix.** It is compared with the encoding of the decoded state, as it already was for a state with unknown fields.

**Cost.** One more encoding of the state in each step.

**Test.** `TestReadingStepStoresNothingAfterTypeGainedField`.
