"""A worker whose process may have only a few threads."""

import threading
import time

import pytest

from keelson._concurrency import ThreadPool, require_free_threads


def test_backlog_at_thread_limit_leaves_threads_for_streams(monkeypatch: pytest.MonkeyPatch) -> None:
    max_thread_count, job_count = 32, 200
    threads: list[threading.Thread] = []
    start_thread, lock, has_refused = threading.Thread.start, threading.Lock(), threading.Event()

    def start_limited_thread(thread: threading.Thread) -> None:
        if not thread.name.startswith("keelson-"):
            start_thread(thread)
            return
        with lock:
            if sum(other.is_alive() for other in threads) >= max_thread_count:
                has_refused.set()
                raise RuntimeError("can't start new thread")
            threads.append(thread)
            start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", start_limited_thread)
    permits, finished = threading.Semaphore(0), threading.Semaphore(0)

    def run_job() -> None:
        permits.acquire()
        finished.release()

    pool = ThreadPool()
    for _ in range(job_count):
        pool.submit_job(run_job)
    assert has_refused.wait(30)
    with pytest.raises(RuntimeError):
        require_free_threads(4)
    deadline, released_count = time.monotonic() + 30, 0
    while sum(thread.is_alive() for thread in threads) > max_thread_count - 4:
        assert time.monotonic() < deadline
        assert released_count < job_count - max_thread_count
        permits.release()
        released_count += 1
        time.sleep(0.02)
    require_free_threads(4)
    permits.release(job_count - released_count)
    assert all(finished.acquire(timeout=30) for _ in range(job_count))
