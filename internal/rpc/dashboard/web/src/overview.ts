// The summary tiles, the racks and the lists of reconfigurations and copies.

import type { admin } from "./api.js";
import { createButton, createElement, createTable, getElement, type Severity, updateContent } from "./dom.js";
import { escapeText, formatBytes, formatCount, formatSeconds, type JsonNumber } from "./format.js";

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

export function renderVerdict(severity: Severity, text: string): void {
  getElement("verdict").className = `badge ${severity}`;
  updateContent("verdict", text);
}

export function renderWarnings(warnings: string[]): void {
  updateContent("warnings", ...warnings.map((warning) => createElement("p", "notice", warning)));
}

export function renderStatus(status: admin.GetStatusResponseJson): void {
  if (status.rebuildRequired) renderVerdict("unavailable", "Manager rebuild required");
  else if (!status.generation) renderVerdict("absent", "Not initialized");
  else if (status.partitionsWithoutPrimary) renderVerdict("unavailable", "Partitions unavailable");
  else if (status.partitionsUnderReplicated || status.nodesDown) renderVerdict("degraded", "Degraded");
  else renderVerdict("healthy", "Healthy");
  renderWarnings(status.warnings ?? []);
  updateContent("cluster", `Cluster ${status.clusterId ?? "not initialized"}`);
  const createTile = (title: string, count: JsonNumber, detail: string, severity: Severity | false) =>
    createElement(
      "div",
      `tile ${severity || ""}`,
      title,
      createElement("strong", "", formatCount(count)),
      createElement("span", "muted", detail),
    );
  const timeLeft = status.copySecondsLeft ? `, ${formatSeconds(status.copySecondsLeft)} left` : "";
  updateContent(
    "tiles",
    createTile(
      "Nodes",
      status.nodeCount,
      `${formatCount(status.nodesDown)} down, ${formatCount(status.nodesDraining)} draining`,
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
      "miss a live replica",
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
  );
}

export function formatNodeState(node: admin.NodeInfoJson): string {
  return [node.state, node.draining && "draining", node.diskFull && "disk full"].filter(Boolean).join(", ");
}

function getNodeSeverity(node: admin.NodeInfoJson): Severity {
  if (node.state === "up" && node.diskFull) return "failing";
  if (node.state === "up" && node.draining) return "moving";
  return NODE_SEVERITIES[node.state ?? ""] ?? "absent";
}

export function renderRacks(nodes: admin.NodeInfoJson[], onSelect: (name: string) => void): void {
  const compareNames = new Intl.Collator("en", { numeric: true }).compare;
  const racks = new Map<string, admin.NodeInfoJson[]>();
  for (const node of nodes.toSorted(
    (a, b) => compareNames(a.rack ?? "", b.rack ?? "") || compareNames(a.name ?? "", b.name ?? ""),
  )) {
    racks.set(node.rack ?? "", [...(racks.get(node.rack ?? "") ?? []), node]);
  }
  const createNodeButton = (node: admin.NodeInfoJson) => {
    const state = formatNodeState(node);
    const detail = createElement(
      "span",
      "muted",
      state === "up" ? `${formatCount(node.primaryCount)} primaries` : state,
    );
    const compact = nodes.length > MAX_LABELLED_NODE_COUNT;
    const button = createButton(
      `node ${getNodeSeverity(node)} ${compact ? "compact" : ""}`,
      () => onSelect(node.name ?? ""),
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
    return createElement(
      "div",
      "",
      createElement("h3", "", name, summary),
      createElement("div", "nodes", ...members.map(createNodeButton)),
    );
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

export function renderOperations({ reconfigurations = [], copies = [] }: admin.ListOperationsResponseJson): void {
  const changeRows = reconfigurations.map((change) => [
    `${change.table}/${change.partition ?? 0}`,
    change.reason,
    change.step,
    formatVoterChange(change),
    formatSeconds(change.elapsedSeconds),
  ]);
  updateContent(
    "reconfigurations",
    createTable(["Partition", "Reason", "Step", "Voters", "Elapsed"], changeRows, "None in progress."),
  );
  const copyRows = copies.map((copy) => [
    `${copy.table}/${copy.partition ?? 0}`,
    copy.reason,
    copy.node,
    createCopyProgress(copy),
    copy.secondsLeft ? formatSeconds(copy.secondsLeft) : "unknown",
  ]);
  updateContent(
    "copies",
    createTable(["Partition", "Reason", "To", "Progress", "Time left"], copyRows, "None in progress."),
  );
}
