// The look-up panel's views of a partition, a workflow and a node.

import { type admin, callMethod, decodeBase64 } from "./api.js";
import { type Content, createElement, createPropertyList, createTable, createTruncationNote } from "./dom.js";
import { formatBytes, formatCount, formatEnum, formatError, formatSeconds } from "./format.js";
import { createCopyProgress, formatNodeState, formatRack, formatVoterChange } from "./overview.js";
import type { View } from "./view.js";

const MAX_SHOWN_STATE_BYTES = 2000;

export async function describeView({
  table,
  node,
  partition,
  key,
  type,
  id,
}: View & { table: string }): Promise<Content[]> {
  try {
    if (node) return await describeNode(node);
    if (type && id) return await describeWorkflow(table, type, id);
    if (key) return await describePartition({ table, partitionKey: key });
    if (!partition) return [];
    if (!/^\s*\d{1,9}\s*$/.test(partition))
      throw new Error(`The partition index "${partition}" is not a non-negative integer.`);
    return await describePartition({ table, partition: Number(partition) });
  } catch (error) {
    return [createElement("p", "notice", `${node ? `Node ${node}` : `Table ${table}`}: ${formatError(error)}`)];
  }
}

async function describePartition(request: admin.DescribePartitionRequestJson): Promise<Content[]> {
  const partition = await callMethod("AdminService/DescribePartition", request);
  const change = partition.reconfiguration;
  const replicaRows = (partition.replicas ?? []).map((replica) => [
    replica.node,
    formatRack(replica),
    replica.role,
    replica.state,
    ...(replica.answered ? [formatCount(replica.lastIndex), formatBytes(replica.totalBytes)] : ["no answer", ""]),
  ]);
  return [
    createElement("h3", "", `Partition ${partition.table}/${partition.partition ?? 0}`),
    createPropertyList({
      "Partition key": request.partitionKey,
      Health: formatEnum(partition.health, "PARTITION_HEALTH_"),
      Configuration: partition.number,
      Primary: partition.primary ?? "none",
      Reconfiguration: change && `${change.reason}, step ${change.step}, voters ${formatVoterChange(change)}`,
      Copy: partition.copy && createCopyProgress(partition.copy),
      Problem: partition.problem,
      Remedy: partition.remedy,
    }),
    createTable(["Node", "Rack", "Role", "State", "Last index", "Size"], replicaRows),
  ];
}

async function describeWorkflow(table: string, type: string, id: string): Promise<Content[]> {
  const workflow = await callMethod("WorkflowService/Describe", { table, type, id });
  const state = decodeBase64(workflow.state);
  const messageRows = [
    ...(workflow.inbox ?? []).map((message) => ["inbox", message.method, message.time]),
    ...(workflow.timers ?? []).map((timer) => [
      timer.timerName ? `timer ${timer.timerName}` : "delayed message",
      timer.method,
      timer.time,
    ]),
  ];
  const outboxRows = (workflow.outboxes ?? []).map((outbox) => [
    outbox.sink ?? `${outbox.workflowType}/${outbox.workflowId}`,
    formatCount(outbox.effectCount),
    formatCount(outbox.failureCount),
    outbox.lastError,
  ]);
  return [
    createElement("h3", "", `Workflow ${type}/${id} in table ${table}`),
    createPropertyList({
      Status: formatEnum(workflow.status, "WORKFLOW_STATUS_"),
      "Activation number": workflow.activationNumber,
      Worker: workflow.worker ?? "none",
      "Running method": workflow.runningMethod,
      Steps: formatCount(workflow.stepCount),
      State:
        new TextDecoder().decode(state.subarray(0, MAX_SHOWN_STATE_BYTES)) +
        (state.length > MAX_SHOWN_STATE_BYTES ? `… (${formatBytes(state.length)})` : ""),
      Pending: `${formatCount(workflow.inboxCount)} messages, ${formatCount(workflow.timerCount)} timers, ${formatCount(workflow.undeliveredEffectCount)} effects`,
      "Last error": workflow.lastError,
    }),
    createTable(["Pending", "Method", "Time"], messageRows),
    createTruncationNote(
      "messages and timers",
      messageRows.length,
      Number(workflow.inboxCount ?? 0) + Number(workflow.timerCount ?? 0),
    ),
    createTable(["Destination", "Effects", "Failures", "Last error"], outboxRows),
    createTruncationNote(
      "effects",
      (workflow.outboxes ?? []).reduce((sum, outbox) => sum + Number(outbox.effectCount ?? 0), 0),
      workflow.undeliveredEffectCount,
    ),
  ];
}

async function describeNode(name: string): Promise<Content[]> {
  const node = (await callMethod("AdminService/ListNodes", {})).nodes?.find((listed) => listed.name === name);
  if (!node) throw new Error("It is not a member of the cluster.");
  return [
    createElement("h3", "", `Node ${node.name}`),
    createPropertyList({
      State: formatNodeState(node) + (node.downSeconds ? ` for ${formatSeconds(node.downSeconds)}` : ""),
      Rack: formatRack(node),
      Address: node.address,
      "HTTP address": node.httpAddress,
      Replicas: formatCount(node.replicaCount),
      Primaries: formatCount(node.primaryCount),
      "Disk used": formatBytes(node.usedBytes),
      "Disk free": node.diskTotalBytes && `${formatBytes(node.diskFreeBytes)} of ${formatBytes(node.diskTotalBytes)}`,
      Version: node.softwareVersion,
    }),
  ];
}
