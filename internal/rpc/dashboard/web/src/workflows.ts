// The look-up panel's views of a key's data, of a workflow with its history, and of the workflows that need attention.

import { callMethod, decodeBase64, type workflow } from "./api.js";
import { type Content, createElement, createPropertyList, createTable, createTruncationNote } from "./dom.js";
import { formatBytes, formatCount, formatEnum, formatError } from "./format.js";
import { createViewLink } from "./view.js";

const MAX_SHOWN_STATE_BYTES = 2000;
const MAX_SHOWN_VALUE_BYTES = 200;
/** The items, steps or effects in one list. */
const PAGE_SIZE = 20;
/** The types of one key that are described on each refresh. The others have only a link. */
const MAX_DESCRIBED_TYPE_COUNT = 5;
const MAX_LISTED_WORKFLOW_COUNT = 100;
/** A list requests no further page after this time. */
const LIST_TIMEOUT_MS = 3000;

function formatValue(base64: string | undefined, maxBytes: number, totalBytes?: number): string {
  const bytes = decodeBase64(base64);
  const shown = bytes.subarray(0, maxBytes);
  const size = totalBytes ?? bytes.length;
  return new TextDecoder().decode(shown) + (size > shown.length ? `… (${formatBytes(size)})` : "");
}

/** Returns a heading and the content of load, or the reason why that is unknown. */
async function createPart(title: string, load: () => Promise<Content[]>): Promise<Content[]> {
  const content = await load().catch((error) => [createElement("p", "notice", formatError(error))]);
  return [createElement("h3", "", title), ...content];
}

/** Is createTable for cells with an application's text, which can have long words. */
function createValueTable(...parameters: Parameters<typeof createTable>): HTMLElement {
  return createElement("div", "values", createTable(...parameters));
}

function createWorkflowLink(table: string, type = "", id = ""): HTMLElement {
  return createViewLink({ table, type, id }, `${type}/${id}`);
}

function formatReply({ status, error, sink, idempotencyKey, workflowType, workflowId }: workflow.ReplyJson): string {
  const request = sink ? `request ${idempotencyKey} to ${sink}` : `request to ${workflowType}/${workflowId}`;
  return `${request}: ${formatEnum(status, "REPLY_STATUS_") || "no reply"}${error ? `, ${error}` : ""}`;
}

function createDeadLetters({ deadLetters = [], deadLetterCount }: workflow.DescribeResponseJson): Content[] {
  const letters = deadLetters.slice(0, PAGE_SIZE).map((letter) =>
    createPropertyList({
      "Dead letter": letter.id,
      Method: letter.method,
      Time: letter.time,
      Reply: letter.reply && formatReply(letter.reply),
      Input: formatValue(letter.input, MAX_SHOWN_VALUE_BYTES),
    }),
  );
  return [
    createElement("div", "records", ...letters),
    createTruncationNote("dead letters", letters.length, deadLetterCount),
  ];
}

export async function describeKey(table: string, key: string, pageToken?: string): Promise<Content[]> {
  const parts = await Promise.all([
    createPart(`Items of ${key}`, () => listItems(table, key, pageToken)),
    createPart(`Workflows of ${key}`, () => listWorkflowsOfKey(table, key)),
  ]);
  return parts.flat();
}

async function listItems(table: string, key: string, pageToken?: string): Promise<Content[]> {
  const page = await callMethod("StoreService/Scan", { table, partitionKey: key, limit: PAGE_SIZE, pageToken });
  const rows = (page.items ?? []).map((item) => [
    item.sortKey,
    formatValue(item.value, MAX_SHOWN_VALUE_BYTES),
    item.version,
  ]);
  return [
    createValueTable(["Sort key", "Value", "Version"], rows, "None."),
    page.nextPageToken && createViewLink({ table, key, page: page.nextPageToken }, "Next items"),
  ];
}

async function listWorkflowsOfKey(table: string, id: string): Promise<Content[]> {
  const { types = [], isTruncated } = await callMethod("WorkflowService/ListTypes", { table, id });
  const summarizeWorkflow = async (type: string, index: number): Promise<Content[]> => {
    const createSummary = (text: string) => createElement("p", "", createWorkflowLink(table, type, id), ` ${text}`);
    if (index >= MAX_DESCRIBED_TYPE_COUNT) return [createSummary("")];
    try {
      const description = await callMethod("WorkflowService/Describe", { table, type, id });
      const status = formatEnum(description.status, "WORKFLOW_STATUS_");
      const counts = `steps: ${formatCount(description.stepCount)}, dead letters: ${formatCount(description.deadLetterCount)}`;
      return [createSummary(`${status}, ${counts}`), ...createDeadLetters(description)];
    } catch (error) {
      return [createSummary(formatError(error))];
    }
  };
  return [
    ...(await Promise.all(types.map(summarizeWorkflow))).flat(),
    createElement("span", "muted", types.length === 0 ? "None." : isTruncated ? "The key has further types." : ""),
  ];
}

/** A deleted workflow can have a history, but no description. */
export async function describeWorkflow(
  table: string,
  type: string,
  id: string,
  pageToken?: string,
): Promise<Content[]> {
  const parts = await Promise.all([
    createPart(`Workflow ${type}/${id} in table ${table}`, () => describeState(table, type, id)),
    createPart("History, latest step first", () => listSteps(table, type, id, pageToken)),
  ]);
  return parts.flat();
}

async function describeState(table: string, type: string, id: string): Promise<Content[]> {
  const description = await callMethod("WorkflowService/Describe", { table, type, id });
  const { inboxCount, timerCount, requestCount, undeliveredEffectCount, outboxes = [] } = description;
  const messageRows = [
    ...(description.inbox ?? []).map((message) => ["inbox", message.method, message.time]),
    ...(description.timers ?? []).map((timer) => [
      timer.timerName ? `timer ${timer.timerName}` : "delayed message",
      timer.method,
      timer.time,
    ]),
    ...(description.openRequests ?? []).map((request) => [
      formatReply(request.reply ?? {}),
      request.method,
      request.time,
    ]),
  ];
  const outboxRows = outboxes.map((outbox) => [
    outbox.sink ?? createWorkflowLink(table, outbox.workflowType, outbox.workflowId),
    formatCount(outbox.effectCount),
    formatCount(outbox.failureCount),
    outbox.lastError,
  ]);
  return [
    createPropertyList({
      Key: createViewLink({ table, key: id }, id),
      Status:
        formatEnum(description.status, "WORKFLOW_STATUS_") + (description.paused ? ", paused with its table" : ""),
      "Activation number": description.activationNumber,
      Worker: description.worker ?? "none",
      "Running method": description.runningMethod,
      Steps: formatCount(description.stepCount),
      State: formatValue(description.state, MAX_SHOWN_STATE_BYTES),
      Pending: `${formatCount(inboxCount)} messages, ${formatCount(timerCount)} timers, ${formatCount(requestCount)} requests, ${formatCount(undeliveredEffectCount)} effects`,
      "Last error": description.lastError,
    }),
    createValueTable(["Pending", "Method", "Time"], messageRows),
    createTruncationNote(
      "messages, timers and requests",
      messageRows.length,
      Number(inboxCount ?? 0) + Number(timerCount ?? 0) + Number(requestCount ?? 0),
    ),
    createValueTable(["Destination", "Effects", "Failures", "Last error"], outboxRows),
    createTruncationNote(
      "effects",
      outboxes.reduce((sum, outbox) => sum + Number(outbox.effectCount ?? 0), 0),
      undeliveredEffectCount,
    ),
    ...createDeadLetters(description),
  ];
}

function createCause(table: string, step: workflow.HistoryStepJson): Content {
  if (step.reply) return formatReply(step.reply);
  const cause = formatEnum(step.cause, "STEP_CAUSE_");
  if (!step.senderId) return `${cause} ${step.requestId ?? step.timerName ?? ""}`;
  return createElement("span", "", `${cause} from `, createWorkflowLink(table, step.senderType, step.senderId));
}

function createEffects(table: string, effects: workflow.HistoryEffectJson[]): Content {
  const lines = effects
    .slice(0, PAGE_SIZE)
    .map(({ sink, idempotencyKey, method, workflowType, workflowId, isRequest }) => {
      const content = sink
        ? [`${sink} ${idempotencyKey}`]
        : [`${method} to `, createWorkflowLink(table, workflowType, workflowId)];
      return createElement("div", "", isRequest ? "request " : "", ...content);
    });
  return createElement("div", "", ...lines, createTruncationNote("effects", lines.length, effects.length));
}

async function listSteps(table: string, type: string, id: string, pageToken?: string): Promise<Content[]> {
  const request = { table, type, id, reverse: true, limit: PAGE_SIZE, pageToken };
  const { steps = [], nextPageToken, isRecording } = await callMethod("WorkflowService/GetHistory", request);
  const records = steps.map((step) =>
    createPropertyList({
      [`Step ${formatCount(step.stepNumber)}`]: createElement("strong", "", step.method || "Run function"),
      Time: step.time,
      Cause: createCause(table, step),
      Input: formatValue(step.input, MAX_SHOWN_VALUE_BYTES, step.inputBytes),
      Effects: step.effects && createEffects(table, step.effects),
      Timers: step.timerNames?.join(", "),
      End: step.completes ? "completed" : step.deletes ? "deleted" : undefined,
    }),
  );
  const note = isRecording ? (steps.length > 0 ? "" : "None within the retention.") : "The table records no history.";
  return [
    createElement("p", "muted", note),
    createElement("div", "records", ...records),
    nextPageToken && createViewLink({ table, type, id, page: nextPageToken }, "Earlier steps"),
  ];
}

/** Lists the parked workflows if list is "parked", and otherwise all that are stuck. It can scan the whole table. */
export async function listStuckWorkflows(table: string, list: string, pageToken?: string): Promise<Content[]> {
  const isParked = list === "parked";
  const filter: workflow.ListRequestJson = isParked ? { status: "WORKFLOW_STATUS_PARKED" } : { stuck: true };
  const summaries: workflow.WorkflowSummaryJson[] = [];
  const deadline = performance.now() + LIST_TIMEOUT_MS;
  let nextPageToken = pageToken;
  do {
    const limit = MAX_LISTED_WORKFLOW_COUNT - summaries.length;
    const page = await callMethod("WorkflowService/List", { table, ...filter, limit, pageToken: nextPageToken });
    summaries.push(...(page.workflows ?? []));
    nextPageToken = page.nextPageToken;
  } while (nextPageToken && summaries.length < MAX_LISTED_WORKFLOW_COUNT && performance.now() < deadline);
  const rows = summaries.map(({ type, id, stuckReason, destination = "" }) => [
    createWorkflowLink(table, type, id),
    isParked ? "parked" : `${formatEnum(stuckReason, "STUCK_REASON_")} ${destination}`,
  ]);
  return [
    createElement("h3", "", `${isParked ? "Parked" : "Stuck"} workflows in table ${table}`),
    createElement("p", "muted", `Listed at ${new Date().toLocaleTimeString()}. Reload the page to list them again.`),
    createValueTable(["Workflow", "Reason"], rows, nextPageToken ? "None so far." : "None."),
    nextPageToken && createViewLink({ table, list, page: nextPageToken }, "Continue the list"),
  ];
}
