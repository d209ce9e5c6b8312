import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createSecureServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { StoreService } from "../src/gen/keelson/v1/store_pb.js";
import { Client } from "../src/index.js";

for (const [subject, host, expectedError] of [
  ["/CN=server/OU=node", "127.0.0.1", undefined],
  ["/CN=server/OU=admin/OU=node", "127.0.0.1", undefined],
  ["/CN=server/OU=reader:node", "127.0.0.1", /lacks the role "node"/],
  ["/CN=server/OU=node", "127.0.0.2", /altnames/],
] as const) {
  test(`a server with the subject ${subject} for ${host}`, async (context) => {
    const command = `req -x509 -newkey ed25519 -nodes -keyout - -subj ${subject} -addext subjectAltName=IP:${host}`;
    const pem = execFileSync("openssl", command.split(" "), { stdio: "pipe" });
    const server = createSecureServer(
      { key: pem, cert: pem },
      connectNodeAdapter({ routes: (router) => router.rpc(StoreService.method.get, () => ({})) }),
    );
    await once(server.listen(0, "127.0.0.1"), "listening");
    const client = new Client({ endpoints: [`127.0.0.1:${(server.address() as AddressInfo).port}`], tls: { ca: pem } });
    context.after(() => {
      client.close();
      server.close();
    });
    if (expectedError) await assert.rejects(client.get("key", "", { timeoutMs: 3000 }), expectedError);
    else assert.equal(await client.get("key", ""), undefined);
  });
}
