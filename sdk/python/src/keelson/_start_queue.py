"""Decides when the handlers of a worker start."""

import collections
import dataclasses
import functools
import threading
import time
from collections.abc import Callable, Hashable

from keelson._concurrency import ThreadPool

_TURN_INTERVAL_SECONDS = 0.01
# A turn doubles a window, by at most _MAX_WINDOW_GROWTH.
_MIN_WINDOW = 2
_MAX_WINDOW_GROWTH = 8
# Handlers may compute after they have blocked, which shows only then. A lane of steps or deliveries therefore has a
# capacity, which grows with each return at a low latency. Beyond it, a turn raises the number of running jobs only by
# 1/_RAMP_DIVISOR, which doubles it in about a second.
_MIN_CAPACITY = 64
_RAMP_DIVISOR = 100
# The latency is the mean wait for the GIL. Each thread that computes adds about 5 ms. Windows grow below the first of
# these latencies, those of lanes that compute shrink above the second, and only overdue turns start above the third.
_IDLE_LATENCY_SECONDS = 0.004
_HIGH_LATENCY_SECONDS = 0.02
_MAX_LATENCY_SECONDS = 0.06
# A turn is overdue after this time, and after this multiple of the latency.
_MAX_TURN_DELAY_SECONDS = 1
_MAX_TURN_DELAY_FACTOR = 100
# This time without a new job resets a window.
_LANE_IDLE_TIMEOUT_SECONDS = 1
# The number of lanes at which the idle ones are deleted.
_MAX_LANE_COUNT = 1024
# Each job takes a thread, and a backlog can have any size. A background lane with over _MIN_CAPACITY running jobs may
# therefore have only twice the part of this budget that all background lanes leave free. For one lane, that is 1,024.
_BACKGROUND_THREAD_BUDGET = 1536
# If none of its jobs returns for this time, such a lane gets an extra thread for its newest jobs, which may not hang.
_STALL_TIMEOUT_SECONDS = 1

_Job = Callable[[], None]


@dataclasses.dataclass
class WaitingJob:
    """run must not raise an exception. From late_time on, little of the job's timeout remains."""

    run: _Job
    late_time: float
    cancelled: threading.Event


class _WaitingJobs:
    """A late job starts only if no other waits. In a full queue, each would otherwise start just before its timeout."""

    def __init__(self) -> None:
        self._recent: collections.deque[WaitingJob] = collections.deque()
        self._late: collections.deque[WaitingJob] = collections.deque()

    def __bool__(self) -> bool:
        return bool(self._recent or self._late)

    def add_job(self, job: WaitingJob) -> None:
        self._recent.append(job)

    def pop_job(self) -> WaitingJob:
        while self._recent and self._recent[0].late_time <= time.monotonic():
            self._late.append(self._recent.popleft())
        is_late_first = not self._recent or (self._late and self._late[0].cancelled.is_set())
        return (self._late if is_late_first else self._recent).popleft()

    def pop_cancelled_job(self) -> WaitingJob | None:
        for jobs in self._late, self._recent:
            if jobs and jobs[0].cancelled.is_set():
                return jobs.popleft()
        return None

    def pop_newest_job(self) -> WaitingJob:
        return (self._recent or self._late).pop()


@dataclasses.dataclass(eq=False)
class _Lane:
    is_for_runs: bool
    is_background: bool
    waiting: _WaitingJobs = dataclasses.field(default_factory=_WaitingJobs)
    window: int = _MIN_WINDOW
    capacity: int = _MIN_CAPACITY
    # The jobs that have started in the turn with turn_number, and have not returned.
    active_count: int = 0
    # running_count also counts those of earlier turns. finished_count counts the returns since the last turn.
    running_count: int = 0
    finished_count: int = 0
    turn_number: int = 0
    use_time: float = 0
    # The time of the last turn, or since which jobs wait. The CPU time of the jobs postpones next_turn_time.
    turn_time: float = 0
    next_turn_time: float = 0
    # The time of the last start or return. Cancelled jobs and the further jobs of an extra thread do not count.
    progress_time: float = 0


class StartQueue:
    """Handlers that compute must start a few at a time: together they would all time out, and starve the streams.

    Handlers that block must all start, because one may wait for another. Each method, sink and subscription therefore
    has a lane, whose window limits the jobs that have started since its last turn and have not returned. Turns are
    frequent unless the lane's jobs compute while threads wait for the GIL.

    Only background jobs have a thread limit. Those are messages, timers and deliveries, other than requests.
    """

    def __init__(self) -> None:
        self._threads = ThreadPool()
        self._lock = threading.Lock()
        self._lanes: dict[Hashable, _Lane] = {}
        self._backlogged: set[_Lane] = set()
        self._is_taking_turns = False
        self._latency_seconds = 0.0
        self._background_running_count = 0

    def add_job(
        self, lane_key: Hashable, job: WaitingJob, *, is_run: bool = False, is_background: bool = False
    ) -> None:
        with self._lock:
            lane = self._find_lane_locked(lane_key, is_run, is_background)
            lane.waiting.add_job(job)
            started = self._take_jobs_locked(lane)
            if lane.waiting and lane not in self._backlogged:
                self._backlogged.add(lane)
                lane.turn_time = time.monotonic()
                if not self._is_taking_turns:
                    self._is_taking_turns = True
                    started.append(self._take_turns)
        for runner in started:
            self._threads.submit_job(runner)

    def _find_lane_locked(self, key: Hashable, is_run: bool, is_background: bool) -> _Lane:
        lane, now = self._lanes.get(key), time.monotonic()
        if lane is None:
            if len(self._lanes) >= _MAX_LANE_COUNT:
                self._lanes = {other_key: other for other_key, other in self._lanes.items() if other.waiting}
            lane = self._lanes[key] = _Lane(is_run, is_background)
        if now - lane.use_time > _LANE_IDLE_TIMEOUT_SECONDS and not lane.waiting:
            lane.window, lane.capacity, lane.finished_count = _MIN_WINDOW, _MIN_CAPACITY, 0
        lane.use_time = now
        return lane

    def _is_at_thread_limit_locked(self, lane: _Lane) -> bool:
        free_count = _BACKGROUND_THREAD_BUDGET - self._background_running_count
        return lane.is_background and lane.running_count >= max(2 * free_count, _MIN_CAPACITY)

    def _take_job_locked(self, lane: _Lane, *, is_extra: bool = False) -> WaitingJob | None:
        if not lane.waiting or (lane.active_count >= lane.window and not is_extra):
            return None
        job: WaitingJob | None
        if not self._is_at_thread_limit_locked(lane):
            job, lane.progress_time = lane.waiting.pop_job(), time.monotonic()
        else:
            job = lane.waiting.pop_newest_job() if is_extra else lane.waiting.pop_cancelled_job()
        if job:
            lane.active_count += 1
            lane.running_count += 1
            self._background_running_count += lane.is_background
        return job

    def _take_jobs_locked(self, lane: _Lane) -> list[_Job]:
        runners: list[_Job] = []
        while job := self._take_job_locked(lane):
            runners.append(functools.partial(self._run_jobs, lane, job, lane.turn_number))
        return runners

    def _run_jobs(self, lane: _Lane, job: WaitingJob | None, turn_number: int, *, is_extra: bool = False) -> None:
        while job:
            start_time, start_cpu_seconds, is_cancelled = time.monotonic(), time.thread_time(), job.cancelled.is_set()
            job.run()
            cpu_seconds, now = time.thread_time() - start_cpu_seconds, time.monotonic()
            is_extra &= now - start_time < _STALL_TIMEOUT_SECONDS
            with self._lock:
                # The higher the latency, the smaller the share of the CPU at which a lane's turns stop.
                delay_seconds = cpu_seconds * max(10 * self._latency_seconds / _HIGH_LATENCY_SECONDS - 6, 1)
                latest_time = max(now + max(delay_seconds, _HIGH_LATENCY_SECONDS), lane.next_turn_time)
                lane.next_turn_time = min(max(lane.next_turn_time, now) + delay_seconds, latest_time)
                lane.running_count -= 1
                lane.finished_count += 1
                lane.active_count -= turn_number == lane.turn_number
                self._background_running_count -= lane.is_background
                if not is_extra and not is_cancelled:
                    lane.progress_time = now
                job, turn_number = self._take_job_locked(lane, is_extra=is_extra), lane.turn_number

    def _take_turns(self) -> None:
        is_backlogged = True
        while is_backlogged:
            start_time = time.monotonic()
            time.sleep(_TURN_INTERVAL_SECONDS)
            now = time.monotonic()
            with self._lock:
                self._latency_seconds += (now - start_time - _TURN_INTERVAL_SECONDS - self._latency_seconds) / 4
                self._backlogged = {lane for lane in self._backlogged if lane.waiting}
                started = [runner for lane in self._backlogged for runner in self._take_turn_locked(lane, now)]
                is_backlogged = self._is_taking_turns = bool(self._backlogged)
                if not is_backlogged:
                    self._latency_seconds = 0
            for runner in started:
                self._threads.submit_job(runner)

    def _take_turn_locked(self, lane: _Lane, now: float) -> list[_Job]:
        """Returns no job unless the lane's turn is due."""
        latency_seconds = self._latency_seconds
        is_computing = now < lane.next_turn_time - _TURN_INTERVAL_SECONDS and latency_seconds > _IDLE_LATENCY_SECONDS
        if is_computing and latency_seconds > _HIGH_LATENCY_SECONDS:
            lane.window, lane.capacity = max(lane.window // 2, _MIN_WINDOW), max(lane.capacity // 2, _MIN_CAPACITY)
        is_overdue = now - lane.turn_time >= max(_MAX_TURN_DELAY_SECONDS, _MAX_TURN_DELAY_FACTOR * latency_seconds)
        if not is_overdue and (is_computing or latency_seconds > _MAX_LATENCY_SECONDS):
            return []
        if latency_seconds < _IDLE_LATENCY_SECONDS:
            lane.window += min(lane.window, _MAX_WINDOW_GROWTH)
            lane.capacity = max(lane.capacity, min(lane.capacity + lane.finished_count, 2 * lane.running_count))
        lane.turn_time = now
        if not lane.is_for_runs:
            ramp_count = lane.finished_count + lane.running_count // _RAMP_DIVISOR
            lane.window = min(lane.window, max(lane.capacity - lane.running_count, ramp_count, _MIN_WINDOW))
        lane.active_count = lane.finished_count = 0
        lane.turn_number += 1
        runners = self._take_jobs_locked(lane)
        if self._is_at_thread_limit_locked(lane) and now - lane.progress_time >= _STALL_TIMEOUT_SECONDS:
            lane.progress_time, job = now, self._take_job_locked(lane, is_extra=True)
            runners.append(functools.partial(self._run_jobs, lane, job, lane.turn_number, is_extra=True))
        return runners
