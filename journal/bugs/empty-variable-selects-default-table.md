# An empty `KEELSON_TABLE` purged a key in the default table

**Found by** an independent test of the CLI. An empty `KEELSON_REQUEST_ID` also let a repeated increment apply twice.

**Cause.** The check for empty values saw only flags. Empty variables were skipped on purpose, for environment files.

**Fix.** The variables of `--table`, `--request-id` and `--file` are refused when they are set and empty.

**Cost.** A script that sets one to the empty string must unset it.

**Test.** `TestEmptyVariableDoesNotSelectDefaultTableOrOmitRequestID`.
