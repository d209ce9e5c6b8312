import { timestampDate } from "@bufbuild/protobuf/wkt";
import type { Change as ChangeMessage } from "./gen/keelson/v1/worker_pb.js";

/** A put or a delete. An increment is a put of its result. The expiry of an item causes no change. */
export type ChangeMutation =
  { sortKey: string; deleted: false; value: Uint8Array; expireTime?: Date } | { sortKey: string; deleted: true };

/** One committed write, step or purge of one partition key. */
export interface Change {
  partitionKey: string;
  /** The version of the items that the change has put. */
  version: bigint;
  configurationNumber: bigint;
  /** The cluster's time of the change, or `new Date(0)` if the primary was waiting for that time, as after a reboot. */
  time: Date;
  mutations: ChangeMutation[];
  /** A purge has erased all items of the key. `mutations` is empty then. */
  purged: boolean;
}

/** Consumes the change feed of a table. `keelson subscription create` starts the feed. */
export interface Subscription {
  /**
   * Receives committed changes, at least once, and the first time in order for each partition key. It runs concurrently
   * for different partitions, and has 30 s. After an error the changes come again, and the partition's later ones wait.
   */
  handleChanges(changes: Change[], table: string, signal: AbortSignal): void | Promise<void>;
  /**
   * Runs every few seconds for each partition in which the subscription has lost changes, and which therefore delivers
   * no more. The worker also calls `onWarning`.
   */
  handleGap?(reason: string, table: string): void | Promise<void>;
}

type Position = Pick<Change, "configurationNumber" | "version">;

/** Reports whether `change` follows `previous`, a change of the same partition key. Otherwise it is a duplicate. */
export function isChangeAfter(change: Position, previous: Position): boolean {
  return change.configurationNumber === previous.configurationNumber
    ? change.version > previous.version
    : change.configurationNumber > previous.configurationNumber;
}

export function convertChange(message: ChangeMessage): Change {
  const { partitionKey, version, configurationNumber, purged } = message;
  const mutations = message.mutations.map(({ operation }): ChangeMutation => {
    if (operation.case !== "put") return { sortKey: operation.value?.sortKey ?? "", deleted: true };
    const { sortKey, value, expireTime } = operation.value;
    return { sortKey, deleted: false, value, ...(expireTime && { expireTime: timestampDate(expireTime) }) };
  });
  return {
    partitionKey,
    version,
    configurationNumber,
    time: new Date(Number(message.time / 1000n)),
    mutations,
    purged,
  };
}
