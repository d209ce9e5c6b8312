import { create } from "@bufbuild/protobuf";
import { type Duration, durationFromMs, timestampFromDate } from "@bufbuild/protobuf/wkt";
import { checkInteger, checkString, checkStrings, encodeValue, MAX_DELAY_MS, type Value } from "./encoding.js";
import {
  type Condition as ConditionMessage,
  ConditionSchema,
  type Item,
  type Mutation as MutationMessage,
  MutationSchema,
  type Put,
  type ScanResponse,
} from "./gen/keelson/v1/store_pb.js";

/** At most one field is set. Without any, an item gets the table's default time to live. */
export interface ExpiryOptions {
  /** Positive. With Infinity the item never expires. */
  ttlMs?: number;
  expireTime?: Date;
}

/** An increment without ttlMs keeps the counter's expiry time. */
export type Mutation =
  | ({ put: string; value: Value } & ExpiryOptions)
  | { delete: string }
  | { increment: string; delta: bigint | number; ttlMs?: number };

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

function encodeTtl(ttlMs: number | undefined): Duration | undefined {
  if (ttlMs === undefined) return undefined;
  if (!(typeof ttlMs === "number" && ttlMs > 0 && ttlMs <= MAX_DELAY_MS))
    throw new RangeError(`ttlMs is ${ttlMs}; it must be a positive number up to ${MAX_DELAY_MS} (100 years)`);
  return durationFromMs(Math.ceil(ttlMs));
}

function encodeExpiry({ ttlMs, expireTime }: ExpiryOptions): Partial<Pick<Put, "ttl" | "expireTime" | "neverExpires">> {
  if (expireTime === undefined) return ttlMs === Infinity ? { neverExpires: true } : { ttl: encodeTtl(ttlMs) };
  if (ttlMs !== undefined) throw new TypeError("ttlMs and expireTime exclude each other");
  if (!(expireTime instanceof Date) || Number.isNaN(expireTime.getTime()))
    throw new TypeError(`expireTime is ${expireTime}, expected a valid Date`);
  if (expireTime.getUTCFullYear() < 1 || expireTime.getUTCFullYear() > 9999)
    throw new RangeError(`expireTime is ${expireTime.toISOString()}; its year must be from 1 to 9999`);
  return { expireTime: timestampFromDate(expireTime) };
}

export function encodeMutation(mutation: Mutation): MutationMessage {
  const operations = ["put", "delete", "increment"].filter((operation) => operation in mutation);
  if (operations.length !== 1)
    throw new TypeError(`a mutation has ${operations.length} of put, delete and increment, expected 1`);
  if ("put" in mutation) {
    return create(MutationSchema, {
      operation: {
        case: "put",
        value: {
          sortKey: checkString("sortKey", mutation.put),
          value: encodeValue(mutation.value),
          ...encodeExpiry(mutation),
        },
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
        ttl: encodeTtl(mutation.ttlMs),
      },
    },
  });
}

export function hasExpiry({ operation: { case: kind, value } }: MutationMessage): boolean {
  return kind === "put" ? Boolean(value.ttl ?? value.expireTime) : kind === "increment" && Boolean(value.ttl);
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
