import type * as admin from "@dilworth-freight/keelson/gen/keelson/v1/admin_pb";
import type * as workflow from "@dilworth-freight/keelson/gen/keelson/v1/workflow_pb";

export type { admin, workflow };

/** The request and response of each method that the dashboard calls. */
interface Methods {
  "AdminService/GetStatus": [admin.GetStatusRequestJson, admin.GetStatusResponseJson];
  "AdminService/ListNodes": [admin.ListNodesRequestJson, admin.ListNodesResponseJson];
  "AdminService/ListTables": [admin.ListTablesRequestJson, admin.ListTablesResponseJson];
  "AdminService/ListOperations": [admin.ListOperationsRequestJson, admin.ListOperationsResponseJson];
  "AdminService/GetPartitionMap": [admin.GetPartitionMapRequestJson, admin.GetPartitionMapResponseJson];
  "AdminService/DescribePartition": [admin.DescribePartitionRequestJson, admin.DescribePartitionResponseJson];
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

/** Keeps the bearer token until the browser tab closes. */
export function storeToken(token: string): void {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

async function sendRequest(path: string, body?: object): Promise<Response> {
  const headers = new Headers({ "Content-Type": "application/json", "Connect-Timeout-Ms": `${REQUEST_TIMEOUT_MS}` });
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  if (token) headers.set("Authorization", `Bearer ${token}`);
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers,
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(2 * REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return response;
  const isJson = response.headers.get("Content-Type")?.startsWith("application/json");
  throw new HttpError(response.status, isJson ? (await response.json()).message : await response.text());
}

export async function callMethod<Name extends keyof Methods>(
  name: Name,
  request: Methods[Name][0],
): Promise<Methods[Name][1]> {
  return (await sendRequest(`keelson.v1.${name}`, request)).json();
}

export async function fetchMetrics(): Promise<string> {
  return (await sendRequest("metrics")).text();
}

export function decodeBase64(text = ""): Uint8Array {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}
