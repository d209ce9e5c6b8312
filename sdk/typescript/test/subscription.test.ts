import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { DeliverySchema } from "../src/gen/keelson/v1/worker_pb.js";
import { ServedSubscriptions } from "../src/subscription.js";

test("a replaced subscription is refused until one follows a gap", () => {
  const served = new ServedSubscriptions();
  const listResults = (table: string, ids: bigint[], gap = "") =>
    ids.map((subscriptionId) => served.acceptDelivery(create(DeliverySchema, { table, subscriptionId, gap })));
  assert.deepEqual(listResults("a", [1n, 0n, 3n, 3n, 4n, 3n, 5n]), [true, true, false, false, true, false, false]);
  assert.deepEqual([...listResults("b", [2n], "lost"), ...listResults("b", [6n])], [true, true]);
});
