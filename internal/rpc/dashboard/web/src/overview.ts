// The summary tiles, the racks and the lists of reconfigurations and copies.

import type { admin, monitoring } from "./api.js";
import { type Content, createElement, createTable, getElement, type Severity, updateContent } from "./dom.js";
import { escapeText, formatBytes, formatCount, formatError, formatSeconds, type JsonNumber } from "./format.js";
import { createViewButton, createViewLink } from "./view.js";

/** Above this count, a node is a square instead of a labelled row. */
const MAX_LABELLED_NODE_COUNT = 40;

const NODE_SEVERITIES: Record<string, Severity> = {
  up: "healthy",
  starting: "moving",
  stopping: "moving",
  stalled: "failing",
  down: "unavailable",
  removed: "absent",
};

function renderVerdict(severity: Severity, text: string): void {
  getElement("verdict").className = `badge ${severity}`;
  updateContent("verdict", text);
}

/** The list of workflows that belongs to each kind of problem. */
const WORKFLOW_LISTS: Record<string, string> = {
  workflows_parked: "parked",
  effects_stuck: "stuck",
  steps_stuck: "stuck",
  no_worker: "stuck",
};

function createProblemNotice({ kind = "", message = "", severity, runbook }: monitoring.ProblemJson): HTMLElement {
  const [list, table] = [WORKFLOW_LISTS[kind], /[Tt]able "([\w.-]+)"/.exec(message)?.[1]];
  const link = list && table && createViewLink({ table, list }, `List the ${list} workflows.`);
  const reference = runbook && createElement("span", "muted", ` See ${runbook}`);
  return createElement("p", `notice ${severity === "critical" ? "unavailable" : ""}`, message, " ", link, reference);
}

/** Removes every value of the last status. */
export function renderUnknownStatus(error: unknown): void {
  const lacksLeader = /no manager leader|manager leader did not answer/.test(formatError(error));
  const problem = lacksLeader
    ? {
        message:
          "There is no manager leader, so nothing fails over. " +
          "Every partition whose primary or quorum is down refuses all calls, and their number is unknown.",
        runbook: "docs/operations/runbooks.md#the-manager-has-no-leader",
      }
    : { message: `The cluster's status cannot be read: ${formatError(error)}` };
  renderVerdict(lacksLeader ? "unavailable" : "absent", lacksLeader ? "No manager leader" : "No current data");
  updateContent("warnings", createProblemNotice(problem));
  updateContent("tiles");
}

export function renderOutages(tables: admin.TableInfoJson[]): void {
  const buttons = tables
    .filter((table) => table.partitionsWithoutPrimary && !table.dropping)
    .map(({ name = "", partitionsWithoutPrimary, partitionCount }) =>
      createViewButton(
        "badge unavailable",
        { table: name },
        `Table ${name}: ${formatCount(partitionsWithoutPrimary)} of ${formatCount(partitionCount)} partitions unavailable`,
      ),
    );
  updateContent("outages", ...buttons);
}

export function renderStatus(status: admin.GetStatusResponseJson): void {
  // A leader of an earlier release sends only warnings.
  const problems: monitoring.ProblemJson[] = status.problems ?? status.warnings?.map((message) => ({ message })) ?? [];
  if (status.rebuildRequired) renderVerdict("unavailable", "Manager rebuild required");
  else if (!status.generation) renderVerdict("absent", "Not initialized");
  else if (status.partitionsWithoutPrimary) renderVerdict("unavailable", "Partitions unavailable");
  else if (problems.some(({ kind }) => kind === "unavailable")) renderVerdict("unavailable", "Writes refused");
  else if (problems.some(({ severity }) => severity === "critical")) renderVerdict("failing", "Critical problem");
  else if (status.partitionsUnderReplicated || status.nodesDown) renderVerdict("degraded", "Degraded");
  else if (problems.some((problem) => problem.severity !== "info")) renderVerdict("degraded", "Needs attention");
  else renderVerdict("healthy", "Healthy");
  updateContent("warnings", ...problems.map(createProblemNotice));
  updateContent("cluster", `Cluster ${status.clusterId ?? "not initialized"}`);
  // A manager without state sends no counts.
  updateContent("tiles", ...(status.generation && !status.rebuildWaiting ? createTiles(status) : []));
}

function createTiles(status: admin.GetStatusResponseJson): Content[] {
  const unreachableCount = status.managers?.filter((member) => !member.reachable).length;
  const createTile = (title: string, count: JsonNumber, detail: string, severity: Severity | false) =>
    createElement(
      "div",
      `tile ${severity || ""}`,
      title,
      createElement("strong", "", formatCount(count)),
      createElement("span", "muted", detail),
    );
  const timeLeft = status.copySecondsLeft ? `, ${formatSeconds(status.copySecondsLeft)} left` : "";
  return [
    status.managers &&
      createTile(
        "Manager members",
        status.managers.length,
        `${unreachableCount} unreachable, leader ${status.managers.find((member) => member.leader)?.address}`,
        !!unreachableCount && "degraded",
      ),
    createTile(
      "Nodes",
      status.nodeCount,
      `${formatCount(status.nodesDown)} down, ${(status.nodesDraining ?? 0) - (status.nodesDrained ?? 0)} draining, ${formatCount(status.nodesDrained)} drained`,
      !!status.nodesDown && "degraded",
    ),
    createTile("Partitions", status.partitionCount, `tables: ${formatCount(status.tableCount)}`, false),
    createTile(
      "Without a primary",
      status.partitionsWithoutPrimary,
      "refuse reads and writes",
      !!status.partitionsWithoutPrimary && "unavailable",
    ),
    createTile(
      "Under-replicated",
      status.partitionsUnderReplicated,
      status.redundancySecondsLeft
        ? `full redundancy in ${formatSeconds(status.redundancySecondsLeft)}`
        : "miss a live replica",
      !!status.partitionsUnderReplicated && "degraded",
    ),
    createTile(
      "Reconfigurations",
      status.reconfigurationsActive,
      `${formatCount(status.reconfigurationsTotal)} finished`,
      !!status.reconfigurationsActive && "moving",
    ),
    createTile(
      "Copies",
      status.copiesActive,
      `${formatCount(status.copiesQueued)} queued${timeLeft}`,
      !!status.copiesActive && "moving",
    ),
  ];
}

export function formatNodeState(node: admin.NodeInfoJson): string {
  return [node.state, node.draining && (node.drained ? "drained" : "draining"), node.diskFull && "disk full"]
    .filter(Boolean)
    .join(", ");
}

function getNodeSeverity(node: admin.NodeInfoJson): Severity {
  if (node.state === "up" && node.diskFull) return "failing";
  if (node.state === "up" && node.draining) return node.drained ? "absent" : "moving";
  return NODE_SEVERITIES[node.state ?? ""] ?? "absent";
}

/** Puts the zone, if there is one, before the rack. */
export function formatRack({ zone, rack = "" }: { zone?: string; rack?: string }): string {
  return zone ? `${zone}/${rack}` : rack;
}

export function renderRacks({ nodes = [] }: admin.ListNodesResponseJson): void {
  const compareNames = new Intl.Collator("en", { numeric: true }).compare;
  const racks = new Map<string, admin.NodeInfoJson[]>();
  for (const node of nodes.toSorted(
    (a, b) => compareNames(formatRack(a), formatRack(b)) || compareNames(a.name ?? "", b.name ?? ""),
  )) {
    racks.set(formatRack(node), [...(racks.get(formatRack(node)) ?? []), node]);
  }
  const createNodeButton = (node: admin.NodeInfoJson) => {
    const state = formatNodeState(node);
    const detail = createElement(
      "span",
      "muted",
      state === "up" ? `${formatCount(node.primaryCount)} primaries` : state,
    );
    const compact = nodes.length > MAX_LABELLED_NODE_COUNT;
    const button = createViewButton(
      `node ${getNodeSeverity(node)} ${compact ? "compact" : ""}`,
      { node: node.name ?? "" },
      ...(compact ? [] : [node.name, detail]),
    );
    button.title = escapeText(`${node.name}: ${state}`);
    return button;
  };
  const createRack = ([name, members]: [string, admin.NodeInfoJson[]]) => {
    const summary = createElement(
      "span",
      "muted",
      ` ${members.filter((node) => node.state === "up").length}/${members.length} up`,
    );
    const rack = createElement(
      "div",
      "",
      createElement("h3", "", name, summary),
      createElement("div", "nodes", ...members.map(createNodeButton)),
    );
    rack.id = `rack=${encodeURIComponent(name)}`;
    return rack;
  };
  updateContent("racks", ...[...racks].map(createRack));
}

export function formatVoterChange(change: admin.ReconfigurationJson): string {
  const listMissing = (sign: string, from: string[] = [], other: string[] = []) =>
    from.filter((name) => !other.includes(name)).map((name) => sign + name);
  return (
    [
      ...listMissing("+", change.newVoters, change.oldVoters),
      ...listMissing("−", change.oldVoters, change.newVoters),
    ].join(" ") || "unchanged"
  );
}

export function createCopyProgress(copy: admin.CopyJson): HTMLElement {
  const bar = createElement("progress", "");
  bar.value = Number(copy.copiedBytes ?? 0) / Math.max(Number(copy.totalBytes ?? 0), 1);
  return createElement("span", "", bar, `${formatBytes(copy.copiedBytes)} of ${formatBytes(copy.totalBytes)}`);
}

export function renderOperations(
  { reconfigurations = [], copies = [] }: admin.ListOperationsResponseJson,
  limit: number,
): void {
  const renderList = (id: string, headers: string[], rows: Content[][]) =>
    updateContent(
      id,
      createElement("div", "muted", rows.length > limit ? `Showing only the oldest ${limit}.` : ""),
      createTable(headers, rows.slice(0, limit), "None in progress."),
    );
  const changeRows = reconfigurations.map((change) => [
    `${change.table}/${change.partition ?? 0}`,
    change.reason,
    change.step,
    formatVoterChange(change),
    formatSeconds(change.elapsedSeconds),
  ]);
  renderList("reconfigurations", ["Partition", "Reason", "Step", "Voters", "Elapsed"], changeRows);
  const copyRows = copies.map((copy) => [
    `${copy.table}/${copy.partition ?? 0}`,
    copy.reason,
    copy.node,
    createCopyProgress(copy),
    copy.secondsLeft ? formatSeconds(copy.secondsLeft) : "unknown",
  ]);
  renderList("copies", ["Partition", "Reason", "To", "Progress", "Time left"], copyRows);
}
