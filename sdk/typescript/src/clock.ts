import os from "node:os";

/** The resolution of os.uptime is 10 ms on Linux. */
const MIN_SUSPEND_MS = 20;

/** performance.now stops while the machine is suspended, and os.uptime continues. */
const readUptimeOffset = () => os.uptime() * 1000 - performance.now();

const initialUptimeOffsetMs = readUptimeOffset();
let wallOffsetMs = Date.now() - performance.now();
let suspendedMs = 0;

/** Returns WorkerBatch.clockUs: monotonic microseconds, which include the suspends of the machine. */
export function readClockUs(): number {
  const offsetMs = Date.now() - performance.now();
  // os.uptime reads a file, so it is called only after a step of the wall clock, which each suspend causes.
  if (Math.abs(offsetMs - wallOffsetMs) >= MIN_SUSPEND_MS) {
    wallOffsetMs = offsetMs;
    suspendedMs = Math.max(suspendedMs, readUptimeOffset() - initialUptimeOffsetMs);
  }
  return Math.floor((performance.now() + suspendedMs) * 1000);
}
