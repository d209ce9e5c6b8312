"""A worker whose process may have only a few threads."""

import threading
import time

import pytest

from keelson._concurrency import ThreadPool, require_free_threads

MAX_THREAD_COUNT = 32


def limit_threads(monkeypatch: pytest.MonkeyPatch) -> tuple[list[threading.Thread], threading.Event]:
    """Returns the started threads, and an event for the first refusal."""
    threads: list[threading.Thread] = []
    start_thread, lock, has_refused = threading.Thread.start, threading.Lock(), threading.Event()

    def start_limited_thread(thread: threading.Thread) -> None:
        if not thread.name.startswith("keelson-"):
            start_thread(thread)
            return
        with lock:
            if sum(other.is_alive() for other in threads) >= MAX_THREAD_COUNT:
                has_refused.set()
                raise RuntimeError("can't start new thread")
            threads.append(thread)
            start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", start_limited_thread)
    return threads, has_refused


def test_backlog_at_thread_limit_leaves_threads_for_streams(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("keelson._concurrency._THREAD_LIMIT_SECONDS", 3600)
    job_count = 200
    threads, has_refused = limit_threads(monkeypatch)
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
    while sum(thread.is_alive() for thread in threads) > MAX_THREAD_COUNT - 4:
        assert time.monotonic() < deadline
        assert released_count < job_count - MAX_THREAD_COUNT
        permits.release()
        released_count += 1
        time.sleep(0.02)
    require_free_threads(4)
    permits.release(job_count - released_count)
    assert all(finished.acquire(timeout=30) for _ in range(job_count))


def test_jobs_run_beside_residents_that_hold_most_threads(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("keelson._concurrency._THREAD_LIMIT_SECONDS", 0.05)
    _, has_refused = limit_threads(monkeypatch)
    has_ended, finished, pool = threading.Event(), threading.Semaphore(0), ThreadPool()

    def run_resident() -> None:
        has_ended.wait()

    def run_job() -> None:
        has_refused.wait()
        finished.release()

    for job in [run_resident] * (MAX_THREAD_COUNT - 3) + [run_job] * 20:
        pool.submit_job(job)
    assert all(finished.acquire(timeout=30) for _ in range(20))
    has_ended.set()
