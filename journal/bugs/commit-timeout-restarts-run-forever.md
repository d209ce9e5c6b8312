# A resident whose Commit timed out restarted without end

An independent test of the clients saw 50 starts in 15 s with `MaxAttempts` 3, and no failure, error or problem.

**Cause.** The timeout failed the step like a call, and fenced the activation. The node then rejected the error that the Run function returned.

**Fix.** The node records that timeout as a failure of the Run function.

**Test.** `TestTimeoutOfResidentStepIsFailureOfRunFunction` fails without the fix.
