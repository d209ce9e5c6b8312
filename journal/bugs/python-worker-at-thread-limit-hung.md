# A Python worker at its thread limit never reconnected

**Found by** an independent test of the connectors. A backlog took all 128 threads that the worker could have, and a node restarted. The worker stayed alive, and never served that node again. 0.5.0 did the same.

**Cause.** Handlers took every thread. grpcio could not start the polling thread of the new channel, whose finalizer then waited for ever on the thread that reconnects. The discovery thread ended with the same error.

**Fix.** Once the system has refused a thread, the handlers give up 12 of theirs for 10 s. A stream is opened only after four threads could be started, and otherwise is tried again.

**The first fix** gave up a quarter for a minute. An independent test had 190 residents in 256 threads: all other threads exited, and nothing restarted them. One thread now waits for the limit's end.

**What remains.** If residents leave fewer than 12 threads, the handlers run only a few messages every 10 s.

**Tests.** `test_backlog_at_thread_limit_leaves_threads_for_streams` and `test_jobs_run_beside_residents_that_hold_most_threads`.
