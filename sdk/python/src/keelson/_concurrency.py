"""Threads, cancellation and concurrency limits of a worker."""

import collections
import dataclasses
import logging
import queue
import threading
from collections.abc import Callable

_IDLE_THREAD_TIMEOUT_SECONDS = 10

logger = logging.getLogger("keelson")


class Cancellation:
    """The end of a task or a delivery."""

    def __init__(self) -> None:
        self.event = threading.Event()
        self._lock = threading.Lock()
        self._callbacks: set[Callable[[], None]] = set()

    def add_callback(self, callback: Callable[[], None]) -> None:
        """Runs callback once: at the cancellation, or now if that has happened."""
        with self._lock:
            if not self.event.is_set():
                self._callbacks.add(callback)
                return
        callback()

    def remove_callback(self, callback: Callable[[], None]) -> None:
        with self._lock:
            self._callbacks.discard(callback)

    def cancel(self) -> None:
        with self._lock:
            self.event.set()
            callbacks, self._callbacks = self._callbacks, set()
        for callback in callbacks:
            callback()


class ThreadPool:
    """Runs each job at once, because a handler may wait for another.

    ThreadPoolExecutor would join its threads at the exit, so that a fenced handler could keep the process alive. It
    would also start a thread for each job of a burst. Here a thread that takes a job ensures one taker for the next.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._jobs: collections.deque[Callable[[], None]] = collections.deque()
        self._idle_threads: list[queue.SimpleQueue[None]] = []
        self._has_taker = False

    def submit_job(self, job: Callable[[], None]) -> None:
        """job must not raise an exception."""
        with self._lock:
            self._jobs.append(job)
            self._ensure_taker_locked()

    def _ensure_taker_locked(self) -> None:
        if self._has_taker or not self._jobs:
            return
        if self._idle_threads:
            self._idle_threads.pop().put(None)
        else:
            try:
                threading.Thread(target=self._run_jobs, name="keelson-handler", daemon=True).start()
            except RuntimeError as error:
                logger.error("%d tasks wait for a running one to return: %s", len(self._jobs), error)
                return
        self._has_taker = True

    def _run_jobs(self) -> None:
        wakeup: queue.SimpleQueue[None] = queue.SimpleQueue()
        is_taker = True
        while True:
            with self._lock:
                self._has_taker &= not is_taker
                job = self._jobs.popleft() if self._jobs else None
                self._ensure_taker_locked()
                if job is None:
                    self._idle_threads.append(wakeup)
            is_taker = job is None
            if job is not None:
                job()
            elif not self._wait_for_wakeup(wakeup):
                return

    def _wait_for_wakeup(self, wakeup: queue.SimpleQueue[None]) -> bool:
        try:
            wakeup.get(timeout=_IDLE_THREAD_TIMEOUT_SECONDS)
        except queue.Empty:
            with self._lock:
                if wakeup in self._idle_threads:
                    self._idle_threads.remove(wakeup)
                    return False
            wakeup.get()
        return True


@dataclasses.dataclass(eq=False)
class Permit:
    """A task's position under a limit. is_decided is set once it may run, or was released."""

    limit: int
    may_share: bool
    is_decided: threading.Event = dataclasses.field(default_factory=threading.Event)


class ConcurrencyLimiter:
    """Applies Task.concurrency_limit across all streams of a worker.

    Under a limit of 1, run functions and deliveries start in groups. A group is twice as large as the last full one,
    which this process has survived.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._running: dict[int, set[Permit]] = collections.defaultdict(set)
        self._waiting: dict[int, dict[Permit, None]] = collections.defaultdict(dict)
        self._group_size = 1

    def request_permit(self, limit: int, may_never_end: bool) -> Permit:
        permit = Permit(limit, may_never_end and limit == 1)
        with self._lock:
            self._waiting[limit][permit] = None
            self._start_waiting_locked(limit)
        return permit

    def release_permit(self, permit: Permit) -> None:
        """It may be called more than once, and for a permit that still waits."""
        with self._lock:
            self._waiting[permit.limit].pop(permit, None)
            self._running[permit.limit].discard(permit)
            self._start_waiting_locked(permit.limit)
        permit.is_decided.set()

    def _start_waiting_locked(self, limit: int) -> None:
        running, waiting = self._running[limit], self._waiting[limit]
        if len(running) >= limit or not waiting:
            return
        is_group = next(iter(waiting)).may_share
        capacity = self._group_size if is_group else limit
        for permit in [permit for permit in waiting if permit.may_share or not is_group][: capacity - len(running)]:
            del waiting[permit]
            running.add(permit)
            permit.is_decided.set()
        if is_group and len(running) == capacity:
            self._group_size *= 2
