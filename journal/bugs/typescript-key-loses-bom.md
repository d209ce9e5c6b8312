# TypeScript: a received key lost a leading U+FEFF

**Found by** an independent test of the clients. `scan`, `scanTable` and `step.id` returned another key than the stored one.

**Cause.** @bufbuild/protobuf 2.13 decodes strings with a `TextDecoder` that strips a byte order mark.

**Fix.** The SDK needs 2.17, which sets `ignoreBOM`. That covers every string field. The first plan, `configureTextEncoding`,
would have changed a global of 2.13 that the application's other protobuf code shares. There is no cost.

The generator stays at 2.13, because later ones need Node.js 22. An override gives it the same runtime.

**Test.** `cluster.test.ts`: "a key keeps a leading U+FEFF".
