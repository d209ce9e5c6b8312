# Messages and pages that misled a new user

**Found by** an independent test that followed the manual as a new user would, and by a comparison of the documents with each other.

| What misled | Change | Test |
|---|---|---|
| `workflow list --stuck` and `retry --stuck` found nothing, because the workflows were in another table | Both name the table, and the runbooks name `--table` | `stuck_test.go` in test/workflow/workflows |
| A call behind a slow message ended with "node did not answer" | If the node has answered a later request, the error says that the call waits there | `TestTimeoutInRunningNodeIsNoSilence` |
| An unknown input field was "a JSON string" that could not be unmarshalled | The error names the type and the field's path | `TestLossyInputsAreRefused` |
| `verify --workflows` ran for its whole duration before it reported a refused worker | It ends with the worker | `TestVerifyEndsOnceItsWorkerIsRefused` |
| `KeelsonTimerLag` fired for a message without a worker | Its text covers both, which is what the metric measures | |
| A restore under another name failed with "name one of them" | The error and the page say that it needs `--backup` | |
| The procedures for a table's replacement and for a new CA were incomplete | Each now has all its steps | |

The pages also gained the copies that outlast a purge, the status `deleted` after a skipped first message, the rate from which `top` lists a key, and the limits of Go's defaults.
Limits that contradicted each other now agree: the doublings of a table, a repair's duration, and which release changed the trailers.

**Not built,** since they are features: the input of a failing message in `describe`, and an error rate of Go clients in `top`. The pages say so.
