import { create } from "@bufbuild/protobuf";
import { checkInteger, checkString, checkStrings, encodeValue, type Value } from "./encoding.js";
import {
  type Condition as ConditionMessage,
  ConditionSchema,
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

export function encodeCondition({ sortKey, version }: Condition): ConditionMessage {
  return create(ConditionSchema, {
    ...checkStrings({ sortKey }),
    version: checkInteger("version", version, 0n, 2n ** 64n - 1n),
  });
}

export function encodeMutation(mutation: Mutation): MutationMessage {
  const operations = ["put", "delete", "increment"].filter((operation) => operation in mutation);
  if (operations.length !== 1)
    throw new TypeError(`a mutation has ${operations.length} of put, delete and increment, expected 1`);
  if ("put" in mutation) {
    return create(MutationSchema, {
      operation: {
        case: "put",
        value: { sortKey: checkString("sortKey", mutation.put), value: encodeValue(mutation.value) },
      },
    });
  }
  if ("delete" in mutation) {
    return create(MutationSchema, {
      operation: { case: "delete", value: { sortKey: checkString("sortKey", mutation.delete) } },
    });
  }
  return create(MutationSchema, {
    operation: {
      case: "increment",
      value: {
        sortKey: checkString("sortKey", mutation.increment),
        delta: checkInteger("delta", mutation.delta, -(2n ** 63n), 2n ** 63n - 1n),
      },
    },
  });
}

/** Yields the items of consecutive pages. */
export async function* scanPages(
  { startKey = "", endKey = "", reverse, limit = Infinity }: ScanOptions,
  fetchPage: (request: ScanOptions & { pageToken: string }) => Promise<ScanResponse | undefined>,
): AsyncGenerator<Item> {
  checkStrings({ startKey, endKey });
  if (limit !== Infinity) checkInteger("limit", limit, 0n, BigInt(Number.MAX_SAFE_INTEGER));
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
