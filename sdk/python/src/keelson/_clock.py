"""The clock of WorkerBatch.clock_us and of the deadlines that a node derives from it."""

import time

# On Linux, time.monotonic stops while the machine is suspended.
_BOOT_TIME_CLOCK_ID: int | None = getattr(time, "CLOCK_BOOTTIME", None)


def read_clock_us() -> int:
    """Returns monotonic microseconds, which on Linux include the suspends of the machine."""
    if _BOOT_TIME_CLOCK_ID is None:
        return time.monotonic_ns() // 1000
    return time.clock_gettime_ns(_BOOT_TIME_CLOCK_ID) // 1000
