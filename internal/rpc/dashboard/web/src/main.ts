import { callMethod, decodeBase64, HttpError, storeToken } from "./api.js";
import { describeView } from "./details.js";
import { createElement, getElement, updateContent } from "./dom.js";
import { formatError } from "./format.js";
import { renderOperations, renderOutages, renderRacks, renderStatus, renderUnknownStatus } from "./overview.js";
import { PartitionMap } from "./partition-map.js";
import { TrafficPlots } from "./traffic.js";
import { getView, showView } from "./view.js";

const REFRESH_INTERVAL_MS = 1000;
const LISTED_OPERATION_COUNT = 100;

const tableSelect = getElement<HTMLSelectElement>("table");
const partitionMap = new PartitionMap();
const trafficPlots = new TrafficPlots();
/** The table of a URL that names none. */
let implicitTable = "default";

function getTable(): string {
  return getView().table || implicitTable;
}

function getInputValue(id: string): string {
  return getElement<HTMLInputElement>(id).value;
}

/** Returns a handler that replaces the content of panels with the reason why it is unknown. */
function makeFailureHandler(...panelIds: string[]): (error: unknown) => void {
  return (error) => {
    for (const id of panelIds) updateContent(id, createElement("span", "muted", `Unknown: ${formatError(error)}`));
  };
}

async function refreshStatus(): Promise<void> {
  let needsToken = false;
  try {
    renderStatus(await callMethod("AdminService/GetStatus", {}));
  } catch (error) {
    renderUnknownStatus(error);
    needsToken = error instanceof HttpError && [401, 403].includes(error.status);
  }
  getElement("token-form").hidden = !needsToken;
}

function refreshRacks(): Promise<void> {
  return callMethod("AdminService/ListNodes", {}).then(renderRacks, makeFailureHandler("racks"));
}

function refreshOperations(): Promise<void> {
  return callMethod("AdminService/ListOperations", { limit: LISTED_OPERATION_COUNT + 1 }).then(
    (operations) => renderOperations(operations, LISTED_OPERATION_COUNT),
    makeFailureHandler("reconfigurations", "copies"),
  );
}

function refreshTraffic(): Promise<void> {
  return callMethod("AdminService/GetTraffic", {}).then(
    (traffic) => trafficPlots.addReport(traffic, performance.now()),
    makeFailureHandler("throughput", "latency"),
  );
}

async function refreshTables(): Promise<void> {
  const { tables = [] } = await callMethod("AdminService/ListTables", {}).catch(() => ({ tables: [] }));
  const names = tables.map((table) => table.name ?? "");
  if (!names.includes(implicitTable)) implicitTable = names[0] ?? implicitTable;
  const options = [...new Set([...names, getTable()])].map((name) => createElement("option", "", name));
  for (const option of options) option.defaultSelected = option.value === getTable();
  updateContent("table", ...options);
  renderOutages(tables);
}

async function refreshPartitionMap(): Promise<void> {
  const table = getTable();
  try {
    const { health, indexes } = await callMethod("AdminService/GetPartitionMap", { table });
    if (table === getTable()) partitionMap.setHealth(decodeBase64(health), indexes);
  } catch (error) {
    if (table === getTable()) partitionMap.clearHealth(`Unknown: ${formatError(error)}`);
  }
}

/** The fragment of the view whose list of workflows has been requested. A list scans its table, so no refresh repeats it. */
let listedHash = "";

async function refreshDetails(): Promise<void> {
  const { hash } = location;
  if (hash === listedHash && getView().list) return;
  listedHash = hash;
  const content = await describeView({ ...getView(), table: getTable() });
  if (hash === location.hash) updateContent("details", ...content);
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

const viewRefreshes = [refreshTables, refreshPartitionMap, refreshDetails];
const allRefreshes = [refreshStatus, refreshRacks, refreshOperations, refreshTraffic, ...viewRefreshes];
let shownTable = getTable();

handleSubmit("token-form", () => {
  listedHash = "";
  const isStored = storeToken(getInputValue("token"));
  updateContent(
    "token-error",
    isStored ? "" : "A token has only ASCII letters, digits and punctuation. Paste it again.",
  );
});
handleSubmit("partition-form", () =>
  showView({ [getInputValue("partition-selector")]: getInputValue("partition-query") }),
);
handleSubmit("workflow-form", () =>
  showView({ type: getInputValue("workflow-type"), id: getInputValue("workflow-id") }),
);
tableSelect.addEventListener("change", () => showView({ table: tableSelect.value }));
window.addEventListener("hashchange", async () => {
  if (getView().table && getTable() !== shownTable) partitionMap.clearHealth("Loading.");
  shownTable = getTable();
  updateContent("details");
  const hasSubject = Object.keys(getView()).some((name) => name !== "table");
  // The next Tab then reaches the links of the result.
  if (hasSubject) getElement("details").focus();
  await Promise.all(viewRefreshes.map((refresh) => refresh()));
  if (hasSubject && document.activeElement?.id === "details")
    getElement("details").scrollIntoView({ block: "nearest" });
});
document.addEventListener("visibilitychange", async () => {
  document.body.classList.add("stale");
  if (document.hidden) return;
  await Promise.all(allRefreshes.map((refresh) => refresh()));
  document.body.classList.toggle("stale", document.hidden);
});
for (const refresh of allRefreshes) void refreshPeriodically(refresh);
