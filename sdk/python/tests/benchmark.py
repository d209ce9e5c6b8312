"""Prints the client's CPU time for a call: python3 benchmark.py THREAD_COUNT HTTP_ENDPOINT...

The cluster needs the example's workers, as `keelson dev` starts them.
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import keelson

CALL_COUNT, VALUE = 2000, bytes(512)
thread_count, client = int(sys.argv[1]), keelson.Client(sys.argv[2:])
get_status = keelson.Method[None, Any]("shipment", "get")

operations: dict[str, Callable[[str], bool]] = {
    "put": lambda key: client.put(key, "status", VALUE) > 0,
    "get": lambda key: (item := client.get(key, "status")) is not None and item.value == VALUE,
    "call": lambda key: client.call(get_status, key)["step"] == 0,
}


def run_callers(operate: Callable[[str], bool]) -> None:
    def run_caller(first_index: int) -> bool:
        return all(
            operate(f"keelson.benchmark-python-{index}") for index in range(first_index, CALL_COUNT, thread_count)
        )

    with ThreadPoolExecutor(thread_count) as executor:
        assert all(executor.map(run_caller, range(thread_count)))


for name, operate in operations.items():
    start_cpu_seconds, start_seconds = time.process_time(), time.monotonic()
    run_callers(operate)
    cpu_seconds, seconds = time.process_time() - start_cpu_seconds, time.monotonic() - start_seconds
    print(f"{name}: {cpu_seconds / CALL_COUNT * 1e6:.0f} µs, {CALL_COUNT / seconds:.0f} calls/s")
print(f"{len(operations) * CALL_COUNT} calls")
