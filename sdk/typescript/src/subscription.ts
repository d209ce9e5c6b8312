import { timestampDate } from "@bufbuild/protobuf/wkt";
import type { Change as ChangeMessage, Delivery } from "./gen/keelson/v1/worker_pb.js";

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
   * no more. The worker also calls `onWarning`. A subscription that replaces the one that this worker has served counts
   * as such, until the worker restarts.
   */
  handleGap?(reason: string, table: string): void | Promise<void>;
}

export const REPLACEMENT_GAP =
  "the subscription or its table was deleted and created again; build the copy again, and restart the worker";

/** Implements the rule of Delivery.subscriptionId. */
export class ServedSubscriptions {
  /** By table and name: the ID whose changes the worker accepts, and the highest one with a reported gap, or 0. */
  readonly #entries = new Map<string, { id: bigint; gapId: bigint }>();

  /** Returns false if the worker must report a gap, and refuse the delivery. */
  acceptDelivery({ table, subscription, subscriptionId, gap }: Delivery): boolean {
    if (subscriptionId === 0n) return true;
    const key = `${table}/${subscription}`;
    let served = this.#entries.get(key);
    if (!served || (served.gapId >= served.id && subscriptionId > served.gapId)) {
      served = { id: subscriptionId, gapId: 0n };
      this.#entries.set(key, served);
    }
    const isAccepted = subscriptionId === served.id;
    if ((gap || !isAccepted) && subscriptionId > served.gapId) served.gapId = subscriptionId;
    return isAccepted;
  }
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
