import type * as admin from "@dilworth-freight/keelson/gen/keelson/v1/admin_pb";
import type * as monitoring from "@dilworth-freight/keelson/gen/keelson/v1/monitoring_pb";
import type * as store from "@dilworth-freight/keelson/gen/keelson/v1/store_pb";
import type * as workflow from "@dilworth-freight/keelson/gen/keelson/v1/workflow_pb";

export type { admin, monitoring, workflow };

/** The request and response of each method that the dashboard calls. */
interface Methods {
  "AdminService/GetStatus": [admin.GetStatusRequestJson, admin.GetStatusResponseJson];
  "AdminService/GetTraffic": [monitoring.GetTrafficRequestJson, monitoring.GetTrafficResponseJson];
  "AdminService/ListNodes": [admin.ListNodesRequestJson, admin.ListNodesResponseJson];
  "AdminService/ListTables": [admin.ListTablesRequestJson, admin.ListTablesResponseJson];
  "AdminService/ListOperations": [admin.ListOperationsRequestJson, admin.ListOperationsResponseJson];
  "AdminService/GetPartitionMap": [admin.GetPartitionMapRequestJson, admin.GetPartitionMapResponseJson];
  "AdminService/DescribePartition": [admin.DescribePartitionRequestJson, admin.DescribePartitionResponseJson];
  "StoreService/Scan": [store.ScanRequestJson, store.ScanResponseJson];
  "WorkflowService/List": [workflow.ListRequestJson, workflow.ListResponseJson];
  "WorkflowService/ListTypes": [workflow.ListTypesRequestJson, workflow.ListTypesResponseJson];
  "WorkflowService/GetHistory": [workflow.GetHistoryRequestJson, workflow.GetHistoryResponseJson];
  "WorkflowService/Describe": [workflow.DescribeRequestJson, workflow.DescribeResponseJson];
}

const REQUEST_TIMEOUT_MS = 3000;
const TOKEN_STORAGE_KEY = "keelson-token";

export class HttpError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

/** Keeps the bearer token until the browser tab closes. It returns false for text that no header can carry. */
export function storeToken(text: string): boolean {
  const token = text.trim();
  if (!/^[!-~]{1,1024}$/.test(token)) return false;
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  return true;
}

export async function callMethod<Name extends keyof Methods>(
  name: Name,
  request: Methods[Name][0],
): Promise<Methods[Name][1]> {
  const headers = new Headers({ "Content-Type": "application/json", "Connect-Timeout-Ms": `${REQUEST_TIMEOUT_MS}` });
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  if (token) headers.set("Authorization", `Bearer ${token}`);
  const response = await fetch(`keelson.v1.${name}`, {
    method: "POST",
    headers,
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS + 1000),
  });
  if (response.ok) return response.json();
  const isJson = response.headers.get("Content-Type")?.startsWith("application/json");
  throw new HttpError(response.status, isJson ? (await response.json()).message : await response.text());
}

export function decodeBase64(text = ""): Uint8Array {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}
