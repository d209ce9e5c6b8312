import { type admin, callMethod, decodeBase64, fetchMetrics, HttpError, storeToken } from "./api.js";
import { describeNode, describePartition, describeWorkflow } from "./details.js";
import { type Content, createElement, getElement, updateContent } from "./dom.js";
import { formatError } from "./format.js";
import { LatencyPlots } from "./latency.js";
import { renderOperations, renderRacks, renderStatus, renderVerdict, renderWarnings } from "./overview.js";
import { PartitionMap } from "./partition-map.js";

const REFRESH_INTERVAL_MS = 1000;

type DetailsLoader = () => Promise<Content[]>;

const tableSelect = getElement<HTMLSelectElement>("table");
const partitionMap = new PartitionMap((partition) => showPartition({ partition }));
const latencyPlots = new LatencyPlots();
let nodes: admin.NodeInfoJson[] = [];
let loadDetails: DetailsLoader = async () => [];

function getInputValue(id: string): string {
  return getElement<HTMLInputElement>(id).value;
}

function showDetails(loader: DetailsLoader): void {
  loadDetails = loader;
  getElement("details").scrollIntoView({ block: "nearest" });
  void refreshDetails();
}

function showPartition(selector: admin.DescribePartitionRequestJson): void {
  const request = { table: tableSelect.value, ...selector };
  showDetails(() => describePartition(request));
}

async function refreshDetails(): Promise<void> {
  const loader = loadDetails;
  const content = await loader().catch((error) => [createElement("p", "notice", formatError(error))]);
  if (loader === loadDetails) updateContent("details", ...content);
}

async function refreshPartitionMap(): Promise<void> {
  const { tables = [] } = await callMethod("AdminService/ListTables", {});
  const names = tables.map((table) => table.name ?? "");
  const table = [tableSelect.value, "default"].find((name) => names.includes(name)) ?? names[0] ?? "";
  updateContent("table", ...names.map((name) => createElement("option", "", name)));
  if (tableSelect.value !== table) tableSelect.value = table;
  const { health } = table ? await callMethod("AdminService/GetPartitionMap", { table }) : {};
  if (tableSelect.value === table) partitionMap.setHealth(decodeBase64(health));
}

async function refreshCluster(): Promise<void> {
  let failure: unknown;
  try {
    const [status, nodeList, operations] = await Promise.all([
      callMethod("AdminService/GetStatus", {}),
      // A manager without state answers only GetStatus.
      callMethod("AdminService/ListNodes", {}).catch(() => undefined),
      callMethod("AdminService/ListOperations", {}).catch(() => undefined),
      refreshPartitionMap().catch((error) => updateContent("map-caption", formatError(error))),
    ]);
    renderStatus(status);
    nodes = nodeList?.nodes ?? [];
    renderRacks(nodes, (name) => showDetails(async () => describeNode(nodes.find((node) => node.name === name))));
    renderOperations(operations ?? {});
  } catch (error) {
    failure = error;
    renderVerdict("absent", "No current data");
    renderWarnings([`The cluster's status cannot be read: ${formatError(error)}`]);
  }
  document.querySelector("main")?.classList.toggle("stale", failure !== undefined);
  getElement("token-form").hidden = !(failure instanceof HttpError && [401, 403].includes(failure.status));
}

async function refreshLatency(): Promise<void> {
  try {
    latencyPlots.addScrape(await fetchMetrics(), performance.now());
  } catch (error) {
    updateContent("latency", `The metrics cannot be read: ${formatError(error)}`);
  }
}

/** Starts the next refresh only after the previous one has ended. A hidden tab sends no requests. */
async function refreshPeriodically(refresh: () => Promise<void>): Promise<never> {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

function handleSubmit(formId: string, handler: () => void): void {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    handler();
  });
}

handleSubmit("token-form", () => storeToken(getInputValue("token").trim()));
handleSubmit("partition-form", () => {
  const query = getInputValue("partition-query");
  if (getInputValue("partition-selector") === "key") showPartition({ partitionKey: query });
  else if (/^\s*\d{1,9}\s*$/.test(query)) showPartition({ partition: Number(query) });
  else showDetails(() => Promise.reject(new Error(`The partition index "${query}" is not a non-negative integer.`)));
});
handleSubmit("workflow-form", () => {
  const [table, type, id] = [tableSelect.value, getInputValue("workflow-type"), getInputValue("workflow-id")];
  showDetails(() => describeWorkflow(table, type, id));
});
tableSelect.addEventListener("change", () => {
  partitionMap.setZoom(undefined);
  void refreshCluster();
});
for (const refresh of [refreshCluster, refreshDetails, refreshLatency]) void refreshPeriodically(refresh);
