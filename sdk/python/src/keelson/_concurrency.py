"""Threads, cancellation and concurrency limits of a worker."""

import collections
import dataclasses
import itertools
import logging
import queue
import threading
import time
from collections.abc import Callable

_IDLE_THREAD_TIMEOUT_SECONDS = 10
# Thousands of idle threads would time out together, and stall the process in their competition for the GIL.
_MAX_IDLE_THREAD_COUNT = 64
# After the system has refused a thread, a pool leaves some of its threads to the streams for this time.
_THREAD_LIMIT_SECONDS = 10
_RESERVED_THREAD_COUNT = 12

logger = logging.getLogger("keelson")


class WatchedEvent(threading.Event):
    """An event that records whether anyone has found it set."""

    is_observed = False

    def is_set(self) -> bool:
        return self._record_observation(super().is_set())

    def wait(self, timeout: float | None = None) -> bool:
        return self._record_observation(super().wait(timeout))

    def _record_observation(self, is_set: bool) -> bool:
        if is_set:
            self.is_observed = True
        return is_set


class Cancellation:
    """The end of a task or a delivery."""

    def __init__(self) -> None:
        self.event = WatchedEvent()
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
        self._thread_count = 0
        self._has_limit_waiter = False
        self._max_thread_count, self._limit_end_time = 0, 0.0

    def submit_job(self, job: Callable[[], None]) -> None:
        """job must not raise an exception."""
        with self._lock:
            self._jobs.append(job)
            needs_thread = self._ensure_taker_locked()
        if needs_thread:
            self._start_thread()

    def _ensure_taker_locked(self) -> bool:
        """Returns whether the caller must release the lock and call _start_thread, which waits for the GIL."""
        if self._has_taker or not self._jobs:
            return False
        if self._idle_threads:
            self._has_taker = True
            self._idle_threads.pop().put(None)
            return False
        if self._exceeds_limit_locked(self._thread_count + 1):
            return False
        self._has_taker = True
        self._thread_count += 1
        return True

    def _exceeds_limit_locked(self, thread_count: int) -> bool:
        return thread_count > self._max_thread_count and time.monotonic() < self._limit_end_time

    def _start_thread(self) -> None:
        try:
            threading.Thread(target=self._run_jobs, name="keelson-handler", daemon=True).start()
        except RuntimeError as error:
            with self._lock:
                self._has_taker = False
                self._thread_count -= 1
                self._max_thread_count = self._thread_count - _RESERVED_THREAD_COUNT
                self._limit_end_time = time.monotonic() + _THREAD_LIMIT_SECONDS
                if self._idle_threads:
                    self._ensure_taker_locked()
            logger.error("%d tasks wait for a running one to return: %s", len(self._jobs), error)

    def _run_jobs(self) -> None:
        wakeup: queue.SimpleQueue[None] = queue.SimpleQueue()
        is_taker = True
        while True:
            if not is_taker and not self._apply_limit():
                return
            with self._lock:
                self._has_taker &= not is_taker
                job = self._jobs.popleft() if self._jobs else None
                needs_thread = self._ensure_taker_locked()
                if job is None:
                    if len(self._idle_threads) >= _MAX_IDLE_THREAD_COUNT:
                        self._thread_count -= 1
                        return
                    self._idle_threads.append(wakeup)
            if needs_thread:
                self._start_thread()
            is_taker = job is None
            if job is not None:
                job()
            elif not self._wait_for_wakeup(wakeup):
                return

    def _apply_limit(self) -> bool:
        """Returns whether this thread continues. One waits for the limit's end, because the others may never return."""
        with self._lock:
            if not self._exceeds_limit_locked(self._thread_count):
                return True
            if self._has_limit_waiter:
                self._thread_count -= 1
                return False
            self._has_limit_waiter = True
        time.sleep(max(self._limit_end_time - time.monotonic(), 0))
        self._has_limit_waiter = False
        return True

    def _wait_for_wakeup(self, wakeup: queue.SimpleQueue[None]) -> bool:
        try:
            wakeup.get(timeout=_IDLE_THREAD_TIMEOUT_SECONDS)
        except queue.Empty:
            with self._lock:
                if wakeup in self._idle_threads:
                    self._idle_threads.remove(wakeup)
                    self._thread_count -= 1
                    return False
            wakeup.get()
        return True


def require_free_threads(count: int) -> None:
    """Raises RuntimeError unless the process can start count threads."""
    is_checked = threading.Event()
    started = []
    try:
        for _ in range(count):
            thread = threading.Thread(target=is_checked.wait, name="keelson-check", daemon=True)
            thread.start()
            started.append(thread)
    finally:
        is_checked.set()
        for thread in started:
            thread.join()


@dataclasses.dataclass(eq=False)
class _Group:
    """The holders of one permit. next_size is the size of the next groups once this one has ended."""

    holder_count: int
    next_size: int


@dataclasses.dataclass(eq=False)
class Permit:
    """A task's position under a limit. is_decided is set once it may run, or was released."""

    limit: int
    may_never_end: bool
    is_decided: threading.Event = dataclasses.field(default_factory=threading.Event)
    group: _Group | None = None


class _Semaphore:
    def __init__(self) -> None:
        self.group_count = 0
        self.group_size = 1
        # Both are in the order of arrival. sharing has those of waiting that may share a permit.
        self.waiting: collections.OrderedDict[Permit, None] = collections.OrderedDict()
        self.sharing: collections.OrderedDict[Permit, None] = collections.OrderedDict()
        # waiting has at most one step, so that no group waits behind a backlog of steps. The others are here.
        self.queued_steps: collections.OrderedDict[Permit, None] = collections.OrderedDict()

    def remove_waiter(self, permit: Permit) -> None:
        self.queued_steps.pop(permit, None)
        self.waiting.pop(permit, None)
        self.sharing.pop(permit, None)

    def start_waiting(self, limit: int) -> None:
        while True:
            if self.queued_steps and len(self.waiting) == len(self.sharing):
                self.waiting[self.queued_steps.popitem(last=False)[0]] = None
            if self.group_count >= limit or not self.waiting:
                return
            first = next(iter(self.waiting))
            is_shared = first in self.sharing
            members = list(itertools.islice(self.sharing, self.group_size)) if is_shared else [first]
            group = _Group(len(members), 2 * len(members) if is_shared and len(members) == self.group_size else 1)
            self.group_count += 1
            for member in members:
                self.remove_waiter(member)
                member.group = group
                member.is_decided.set()


class ConcurrencyLimiter:
    """Applies Task.concurrency_limit across all streams of a worker.

    Run functions and deliveries share a permit in groups. A group is twice as large as the largest full one that this
    process has survived.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._semaphores: dict[tuple[int, bool], _Semaphore] = collections.defaultdict(_Semaphore)

    def _get_semaphore(self, permit: Permit) -> _Semaphore:
        """Separates Run functions and deliveries from steps, except under the limit of 1."""
        return self._semaphores[permit.limit, permit.may_never_end and permit.limit > 1]

    def request_permit(self, limit: int, may_never_end: bool) -> Permit:
        permit = Permit(limit, may_never_end)
        with self._lock:
            semaphore = self._get_semaphore(permit)
            if may_never_end:
                semaphore.waiting[permit] = semaphore.sharing[permit] = None
            else:
                semaphore.queued_steps[permit] = None
            semaphore.start_waiting(limit)
        return permit

    def release_permit(self, permit: Permit) -> None:
        """It may be called more than once, and for a permit that still waits."""
        with self._lock:
            semaphore = self._get_semaphore(permit)
            semaphore.remove_waiter(permit)
            group, permit.group = permit.group, None
            if group:
                group.holder_count -= 1
                if group.holder_count == 0:
                    semaphore.group_count -= 1
                    semaphore.group_size = max(semaphore.group_size, group.next_size)
            semaphore.start_waiting(permit.limit)
        permit.is_decided.set()
