// The look-up panel's views of a partition and a node, and the choice of its view.

import { type admin, callMethod } from "./api.js";
import { type Content, createElement, createPropertyList, createTable } from "./dom.js";
import { formatBytes, formatCount, formatEnum, formatError, formatSeconds } from "./format.js";
import { createCopyProgress, formatNodeState, formatRack, formatVoterChange } from "./overview.js";
import type { View } from "./view.js";
import { describeKey, describeWorkflow, listStuckWorkflows } from "./workflows.js";

export async function describeView({
  table,
  node,
  partition,
  key,
  type,
  id,
  list,
  page,
}: View & { table: string }): Promise<Content[]> {
  try {
    if (node) return await describeNode(node);
    if (type && id) return await describeWorkflow(table, type, id, page);
    if (list) return await listStuckWorkflows(table, list, page);
    if (key)
      return (
        await Promise.all([describeKey(table, key, page), describePartition({ table, partitionKey: key })])
      ).flat();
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
