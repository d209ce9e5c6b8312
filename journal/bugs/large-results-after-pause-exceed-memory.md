# Large step results exceed a small `--memory` after a pause (open)

**Found by** an independent test of backlogs. A Go, a TypeScript and a Python worker ran 600 steps with states of 900 KB, and two of three nodes were paused for 5 s.
With `--memory 128MiB`, the resident size reached 135 to 148 MiB (308 MiB in 0.5.0), against 120 MiB without the pause. With 320 MiB it reached 233 MiB.

**Cause.** Unknown. The peak is anonymous memory, comes about 10 s after the pause, and is absent with only the Go worker. That suggests the input buffers of gRPC streams.

No fix was tried, and there is no test. A budget of at least 256 MiB is recommended.
