# Go: a nil pointer as a handler's error ended the worker

**Found by** an independent test of the Go SDK, with `return output, validate(input)`, where `validate` returned a nil `*validationError`.

**Cause.** The SDK called the error's `Error` method after its `recover`.

**Fix.** It formats the error with `fmt`, which recovers from that panic. The step fails, and the message names the error's type.

**Test.** The case `*fs.PathError` of `TestFailedStepChangesNothing`.
