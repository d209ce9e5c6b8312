import { create } from "@bufbuild/protobuf";
import { encodeValue, type Value } from "./encoding.js";
import {
  type Item,
  type Mutation as MutationMessage,
  MutationSchema,
  type ScanResponse,
} from "./gen/keelson/v1/store_pb.js";

export type Mutation =
  { put: string; value: Value } | { delete: string } | { increment: string; delta: bigint | number };

/** Requires an item to have a version. Version 0 requires it to be absent. */
export interface Condition {
  sortKey: string;
  version: bigint;
}

export interface ScanOptions {
  /** Inclusive lower bound of the sort key, in both directions. */
  startKey?: string;
  /** Exclusive upper bound of the sort key, in both directions. */
  endKey?: string;
  reverse?: boolean;
  /** Maximum number of items. The default is all. */
  limit?: number;
}

const SCAN_PAGE_SIZE = 1000;

export function encodeMutation(mutation: Mutation): MutationMessage {
  if ("put" in mutation) {
    return create(MutationSchema, {
      operation: { case: "put", value: { sortKey: mutation.put, value: encodeValue(mutation.value) } },
    });
  }
  if ("delete" in mutation) {
    return create(MutationSchema, { operation: { case: "delete", value: { sortKey: mutation.delete } } });
  }
  return create(MutationSchema, {
    operation: { case: "increment", value: { sortKey: mutation.increment, delta: BigInt(mutation.delta) } },
  });
}

/** Yields the items of consecutive pages. */
export async function* scanPages(
  { startKey, endKey, reverse, limit = Infinity }: ScanOptions,
  fetchPage: (request: ScanOptions & { pageToken: string }) => Promise<ScanResponse | undefined>,
): AsyncGenerator<Item> {
  for (let remainingCount = limit, pageToken = ""; remainingCount > 0; ) {
    const page = await fetchPage({
      startKey,
      endKey,
      reverse,
      limit: Math.min(remainingCount, SCAN_PAGE_SIZE),
      pageToken,
    });
    yield* page?.items ?? [];
    if (!page?.nextPageToken) return;
    remainingCount -= page.items.length;
    pageToken = page.nextPageToken;
  }
}
