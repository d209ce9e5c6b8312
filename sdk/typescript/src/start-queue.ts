import { setImmediate, setTimeout as sleep } from "node:timers/promises";

/** After jobs have run for this long, the event loop serves the streams. */
const TIME_SLICE_MS = 10;
const TURN_INTERVAL_MS = 20;
const MIN_WINDOW = 4;
const WINDOW_GROWTH = 16;
/**
 * Handlers may compute after they have waited, which shows only then. A lane of steps or deliveries therefore has a
 * capacity, which grows with each end at a low latency. Beyond it, a turn raises the number of running jobs only by
 * 1/RAMP_DIVISOR, which doubles it in about a second.
 */
const MIN_CAPACITY = 64;
const RAMP_DIVISOR = 50;
/** The arrival or the cancellation of a multiple of this many jobs can itself stall the event loop. */
const LARGE_BACKLOG_COUNT = 1024;
/** A turn halves the windows if the rest of the event loop has taken this long. */
const MAX_LATENCY_MS = 20;
/** This time without a new job resets a window. */
const LANE_IDLE_TIMEOUT_MS = 1000;
/** The number of lanes at which the idle ones are deleted. */
const MAX_LANE_COUNT = 1024;

/** It must not throw or reject. */
type Job = () => Promise<void> | void;

interface WaitingJob {
  run: Job;
  /** From this time of performance.now on, little of the job's timeout remains. */
  lateTime?: number;
  signal?: AbortSignal;
}

interface Lane {
  waiting: WaitingJobs;
  window: number;
  capacity: number;
  /** The jobs that have started in the turn with turnNumber, and have not ended. */
  activeCount: number;
  /** runningCount also counts those of earlier turns. finishedCount counts the ends since the last turn. */
  runningCount: number;
  finishedCount: number;
  isForRuns: boolean;
  turnNumber: number;
  useTime: number;
}

/** Array.shift takes linear time for a long array. */
class Fifo<T> {
  #added: T[] = [];
  #reversed: T[] = [];

  get length(): number {
    return this.#added.length + this.#reversed.length;
  }

  push(value: T): void {
    this.#added.push(value);
  }

  getFirst(): T | undefined {
    return this.#reversed.at(-1) ?? this.#added[0];
  }

  shift(): T | undefined {
    if (this.#reversed.length === 0) [this.#reversed, this.#added] = [this.#added.reverse(), this.#reversed];
    return this.#reversed.pop();
  }
}

/** A late job starts only if no other waits. In a full queue, each would otherwise start just before its timeout. */
class WaitingJobs {
  readonly #recent = new Fifo<WaitingJob>();
  readonly #late = new Fifo<WaitingJob>();

  get length(): number {
    return this.#recent.length + this.#late.length;
  }

  push(job: WaitingJob): void {
    this.#recent.push(job);
  }

  shift(): Job | undefined {
    while ((this.#recent.getFirst()?.lateTime ?? Number.POSITIVE_INFINITY) <= performance.now())
      this.#late.push(this.#recent.shift() as WaitingJob);
    const isLateFirst = this.#recent.length === 0 || this.#late.getFirst()?.signal?.aborted;
    return (isLateFirst ? this.#late : this.#recent).shift()?.run;
  }
}

/**
 * Decides when the handlers of a worker start and resume, so that their times do not add up to a stall of the event loop.
 * Lanes, one for each method, sink and subscription, alternate. A lane's window limits its jobs that have started since
 * the last turn and have not ended. Turns never stop, because one handler may wait for another.
 */
export class StartQueue {
  readonly #lanes = new Map<string, Lane>();
  /** The lanes with waiting jobs. The one that has started a job last is at the end. */
  readonly #backlogged = new Set<Lane>();
  readonly #resumptions = new Fifo<Job>();
  #isRunning = false;
  #isTakingTurns = false;
  /** The time that the jobs have taken since the last yield. */
  #busyMs = 0;
  #sliceCount = 0;
  /** The longest yield since the last turn. */
  #latencyMs = 0;

  /** announceBacklog runs during a large backlog, and before each turn of handlers that may compute together later. */
  constructor(private readonly announceBacklog = () => {}) {}

  addJob(laneName: string, isRun: boolean, job: WaitingJob): void {
    const lane = this.#findLane(laneName, isRun);
    lane.waiting.push(job);
    if (lane.waiting.length === LARGE_BACKLOG_COUNT) this.announceBacklog();
    this.#backlogged.add(lane);
    void this.#runJobs();
  }

  /** resume continues a handler that has started. It precedes the jobs, except for the first one of every other time slice. */
  addResumption(resume: () => void): void {
    this.#resumptions.push(resume);
    void this.#runJobs();
  }

  #findLane(name: string, isForRuns: boolean): Lane {
    let lane = this.#lanes.get(name);
    if (!lane) {
      if (this.#lanes.size >= MAX_LANE_COUNT)
        for (const [otherName, other] of this.#lanes) if (other.waiting.length === 0) this.#lanes.delete(otherName);
      lane = {
        waiting: new WaitingJobs(),
        window: MIN_WINDOW,
        capacity: MIN_CAPACITY,
        activeCount: 0,
        runningCount: 0,
        finishedCount: 0,
        isForRuns,
        turnNumber: 0,
        useTime: 0,
      };
      this.#lanes.set(name, lane);
    }
    const now = performance.now();
    if (now - lane.useTime > LANE_IDLE_TIMEOUT_MS && lane.waiting.length === 0)
      [lane.window, lane.capacity, lane.finishedCount] = [MIN_WINDOW, MIN_CAPACITY, 0];
    lane.useTime = now;
    return lane;
  }

  #takeJob(): Job | undefined {
    const isLaneFirst = this.#busyMs === 0 && this.#sliceCount % 2 === 1;
    if (this.#resumptions.length > 0 && !isLaneFirst) return this.#resumptions.shift();
    for (const lane of this.#backlogged) {
      if (lane.activeCount >= lane.window) continue;
      const [job, turnNumber] = [lane.waiting.shift(), lane.turnNumber];
      lane.activeCount++;
      lane.runningCount++;
      this.#backlogged.delete(lane);
      if (lane.waiting.length > 0) this.#backlogged.add(lane);
      return async () => {
        await job?.();
        lane.runningCount--;
        lane.finishedCount++;
        if (lane.turnNumber === turnNumber) lane.activeCount--;
        if (lane.waiting.length > 0) void this.#runJobs();
      };
    }
    return this.#resumptions.shift();
  }

  async #runJobs(): Promise<void> {
    if (this.#isRunning) return;
    this.#isRunning = true;
    // The caller first adds the rest of its batch, which may cancel a job.
    await undefined;
    for (let job = this.#takeJob(); job; job = this.#takeJob()) {
      const startTime = performance.now();
      void job();
      // From a microtask, this waits for all others, and so for all that the job can do without waiting.
      await new Promise(process.nextTick);
      this.#busyMs += performance.now() - startTime;
      if (this.#busyMs >= TIME_SLICE_MS) await this.#yieldToEventLoop();
      if (this.#backlogged.size > 0) void this.#takeTurns();
    }
    this.#isRunning = false;
    if (this.#backlogged.size > 0) void this.#takeTurns();
  }

  async #yieldToEventLoop(): Promise<void> {
    const startTime = performance.now();
    // The first one may run before the event loop polls for input, and a result leaves only after the second.
    await setImmediate();
    await setImmediate();
    this.#busyMs = 0;
    this.#sliceCount++;
    this.#latencyMs = Math.max(this.#latencyMs, performance.now() - startTime);
  }

  async #takeTurns(): Promise<void> {
    if (this.#isTakingTurns) return;
    this.#isTakingTurns = true;
    while (this.#backlogged.size > 0) {
      const startTime = performance.now();
      await sleep(TURN_INTERVAL_MS);
      // While jobs run, their time delays this timer too, and the yields measure the latency.
      const latencyMs = this.#isRunning ? this.#latencyMs : performance.now() - startTime - TURN_INTERVAL_MS;
      this.#latencyMs = 0;
      for (const lane of this.#backlogged) {
        if (lane.waiting.length >= LARGE_BACKLOG_COUNT) this.announceBacklog();
        if (lane.activeCount >= lane.window) this.#takeTurn(lane, latencyMs);
      }
      void this.#runJobs();
    }
    this.#isTakingTurns = false;
  }

  #takeTurn(lane: Lane, latencyMs: number): void {
    const { window, capacity, runningCount, finishedCount } = lane;
    if (latencyMs < MAX_LATENCY_MS) {
      lane.window += WINDOW_GROWTH;
      lane.capacity = Math.max(capacity, Math.min(capacity + finishedCount, 2 * runningCount));
    } else {
      lane.window = Math.max(Math.floor(window / 2), MIN_WINDOW);
      lane.capacity = Math.max(Math.floor(capacity / 2), MIN_CAPACITY);
    }
    const rampCount = finishedCount + Math.floor(runningCount / RAMP_DIVISOR);
    if (!lane.isForRuns)
      lane.window = Math.min(lane.window, Math.max(lane.capacity - runningCount, rampCount, MIN_WINDOW));
    lane.activeCount = lane.finishedCount = 0;
    lane.turnNumber++;
    if (!lane.isForRuns) this.announceBacklog();
  }
}
