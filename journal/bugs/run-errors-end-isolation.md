# The errors of a Run function ended the isolation of a message

**Found by** an independent test of workflows. A resident's message made its worker exit 22 to 29 times instead of 6, while the `Run` function returned errors.

**Cause.** A failure of `Run` reset the message's count of lost workers, and replaced the last error, which was the only record of a loss in isolation.

**Fix.** Only the message's own failure resets that count. The control record keeps the loss beside each saved count of failures. Earlier releases omit the two new fields.

**Test.** `TestFailuresOfRunFunctionKeepMessageIsolated`.

A later independent test counted 8, 6, 7 and 8 exits, so two of its four runs exceeded the limit of 7. That remainder is not traced.
