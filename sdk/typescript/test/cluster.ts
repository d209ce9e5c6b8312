// Starts a real cluster for the tests of the SDK and of the dashboard.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const WAIT_TIMEOUT_MS = 30_000;

export interface ClusterProcess {
  name: string;
  role: "manager" | "node" | "worker";
  pid: number;
  address: string;
  http_address: string;
}

export interface Cluster {
  nodes: ClusterProcess[];
  managers: ClusterProcess[];
  endpoints: string[];
  /** Runs the CLI against the cluster and returns its output. */
  runCommand(...args: string[]): string;
  stop(): Promise<void>;
}

/** Runs `keelson dev` on free ports. HARNESS_BINARY names an executable to use instead of a new build. */
export async function startCluster(): Promise<Cluster> {
  const directory = mkdtempSync(join(tmpdir(), "keelson-typescript-"));
  const binary = process.env.HARNESS_BINARY ?? join(directory, "keelson");
  if (!process.env.HARNESS_BINARY)
    execFileSync("go", ["build", "-buildvcs=false", "-o", binary, "github.com/dilworth-freight/keelson/cmd/keelson"]);
  const child = spawn(binary, ["dev", "--json", "--base-port", "0", "--data-dir", join(directory, "data")], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exited = once(child, "exit");
  process.once("exit", () => child.kill("SIGKILL"));
  const { value: summary } = await createInterface(child.stdout)[Symbol.asyncIterator]().next();
  if (!summary) throw new Error(`keelson dev exited before it was ready; its logs are in ${directory}`);
  const processes: ClusterProcess[] = JSON.parse(readFileSync(JSON.parse(summary).cluster_file, "utf8")).processes;
  const nodes = processes.filter(({ role }) => role === "node");
  return {
    nodes,
    managers: processes.filter(({ role }) => role === "manager"),
    endpoints: nodes.map((node) => node.http_address),
    runCommand: (...args) =>
      execFileSync(binary, [...args, "--endpoints", nodes.map((node) => node.address).join(",")], { encoding: "utf8" }),
    async stop() {
      child.kill("SIGTERM");
      await exited;
      rmSync(directory, { recursive: true });
    },
  };
}

export async function waitUntil(description: string, condition: () => unknown): Promise<void> {
  for (const deadline = Date.now() + WAIT_TIMEOUT_MS; !(await condition()); await sleep(20)) {
    if (Date.now() > deadline)
      throw new Error(`timeout after ${WAIT_TIMEOUT_MS} ms while waiting until ${description}`);
  }
}
