// Drives the dashboard of a real cluster in headless Chromium. CHROMIUM overrides the browser's path, and
// SCREENSHOT_DIRECTORY keeps a picture of each test's last state.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Client } from "@dilworth-freight/keelson";
import { type Cluster, startCluster, waitUntil } from "@dilworth-freight/keelson/test/cluster";
import { type Browser, chromium, type Page } from "playwright-core";
import type { admin } from "../src/api.js";

let cluster: Cluster;
let browser: Browser;

before(async () => {
  cluster = await startCluster();
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

/** Defines a test that also fails on a script error, a policy violation or a request to another origin. */
function testPage(name: string, run: (page: Page, url: string) => Promise<void>): void {
  test(name, async () => {
    const url = `http://${cluster.endpoints[0]}/`;
    const page = await browser.newPage({ viewport: { width: 1400, height: 1000 } });
    const problems: string[] = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on(
      "console",
      (message) => /Content Security Policy|Trusted/.test(message.text()) && problems.push(message.text()),
    );
    page.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
    try {
      await run(page, url);
      assert.deepEqual(problems, []);
    } finally {
      const directory = process.env.SCREENSHOT_DIRECTORY;
      if (directory)
        await page.screenshot({ path: join(directory, `${name.replaceAll(/\W+/g, "-")}.png`), fullPage: true });
      await page.close();
    }
  });
}

function waitForText(page: Page, selector: string, hasText: string): Promise<void> {
  return page.locator(selector, { hasText }).first().waitFor();
}

testPage("a healthy cluster", async (page, url) => {
  await page.goto(url);
  await waitForText(page, "#verdict", "Healthy");
  await waitForText(page, "#legend", "64 healthy");
  await page.getByRole("button", { name: "node-3" }).click();
  await waitForText(page, "#details", "rack-3");
  await page.locator("#map").click({ position: { x: 45, y: 5 } });
  await waitForText(page, "#details", "Partition default/1");
  assert.equal(await page.locator("#details td", { hasText: "secondary" }).count(), 2);

  const client = new Client({ endpoints: cluster.endpoints });
  await waitUntil("the latency of reads and writes is plotted", async () => {
    await Promise.all(
      Array.from({ length: 64 }, (_, index) =>
        client.put(`key-${index}`, "", "value").then(() => client.get(`key-${index}`, "")),
      ),
    );
    const paths = await page
      .locator("#latency path")
      .evaluateAll((elements) => elements.map((element) => element.getAttribute("d") ?? ""));
    return paths.filter((path) => path.split("L").length > 3).length >= 4;
  }).finally(() => client.close());
});

testPage("markup and control characters stay text", async (page, url) => {
  const key = '<img src=x onerror="alert(1)"><b>\u202eid';
  const shownKey = '<img src=x onerror="alert(1)"><b>\\u202eid';
  cluster.runCommand("workflow", "call", "shipment", key, "invoice", '{"cents": 500, "delay_ms": 3600000}');
  await page.goto(url);
  await page.getByLabel("Partition key or index").fill(key);
  await page.getByRole("button", { name: "Find partition" }).click();
  await waitForText(page, "#details dd", shownKey);
  await page.getByLabel("Workflow type").fill("shipment");
  await page.getByLabel("Workflow ID").fill(`${key}-absent`);
  await page.getByRole("button", { name: "Find workflow" }).click();
  await waitForText(page, "#details .notice", "<img");
  assert.equal(await page.locator("img, b").count(), 0);
  await page.getByLabel("Workflow ID").fill(key);
  await page.getByRole("button", { name: "Find workflow" }).click();
  await waitForText(page, "#details h3", `shipment/${shownKey}`);
  await waitForText(page, "#details td", "timer invoice");
  assert.equal(await page.locator("img, b").count(), 0);
});

async function listOverflowingTexts(page: Page): Promise<(string | null)[]> {
  return page.evaluate(() =>
    [...document.querySelectorAll("html, section, .tile")]
      .filter((element) => element.scrollWidth > element.clientWidth)
      .map((element) => element.textContent),
  );
}

/** Presses Tab until a link with text has the focus, and follows it. */
async function followLinkByKeyboard(page: Page, text: string): Promise<void> {
  await waitForText(page, "a", text);
  await waitUntil(`the link "${text}" has the focus`, async () => {
    await page.keyboard.press("Tab");
    return (await page.locator("a:focus", { hasText: text }).count()) > 0;
  });
  await page.keyboard.press("Enter");
}

testPage("a key leads to a charge's history on a phone, by keyboard", async (page, url) => {
  const callShipment = (...rest: string[]) => cluster.runCommand("workflow", "call", "shipment", "shipment-7", ...rest);
  callShipment("scan", '{"location": "Duluth"}');
  callShipment("charge", '{"cents": 500}', "--request-id", "order-9");
  callShipment("pay", '{"cents": 500, "timeout_ms": 3600000, "provider_delay_ms": 3600000}');
  cluster.runCommand("workflow", "cancel", "shipment", "shipment-7", "--yes");
  await page.setViewportSize({ width: 390, height: 800 });
  await page.goto(url);
  await page.getByLabel("Partition key or index").fill("shipment-7");
  await page.keyboard.press("Enter");
  await waitForText(page, "#details td", "Duluth");
  await waitForText(page, "#details dd", "to payment: no reply");
  assert.deepEqual(await listOverflowingTexts(page), []);
  await followLinkByKeyboard(page, "shipment/shipment-7");
  await waitForText(page, "#details dd", "call order-9");
  await page.locator("#details dd", { hasText: /^billing [0-9a-f]{32}$/ }).waitFor();
  assert.deepEqual(await listOverflowingTexts(page), []);
});

testPage("a warning leads to the parked workflows", async (page, url) => {
  const message = `node-1: Table "default" has parked workflows, in 1 of this node's partitions.`;
  const status = { generation: "1", problems: [{ kind: "workflows_parked", severity: "warning", message }] };
  await page.route("**/GetStatus", (route) => route.fulfill({ json: status }));
  let listCount = 0;
  await page.route("**/keelson.v1.WorkflowService/List", (route) => {
    assert.equal(route.request().postDataJSON().status, "WORKFLOW_STATUS_PARKED");
    listCount++;
    return route.fulfill({ json: { workflows: [{ type: "shipment", id: "parked" }] } });
  });
  let refreshCount = 0;
  page.on("request", (request) => (refreshCount += Number(request.url().endsWith("/GetStatus"))));
  await page.goto(url);
  await followLinkByKeyboard(page, "List the parked workflows");
  await waitForText(page, "#details td a", "shipment/parked");
  const listedCount = refreshCount;
  await waitUntil("the page has been refreshed", async () => refreshCount > listedCount + 1);
  assert.equal(listCount, 1);
});

testPage("100000 partitions on 1000 nodes", async (page, url) => {
  const health = Buffer.alloc(100_000, 1);
  for (let index = 50_000; index < 62_000; index += 3) health[index] = index < 61_000 ? 3 : 2;
  health[7] = 5;
  const nodes: admin.NodeInfoJson[] = Array.from({ length: 1000 }, (_, index) => ({
    name: `node-${index}`,
    rack: `rack-${Math.floor(index / 40)}`,
    state: Math.floor(index / 40) === 7 ? "down" : "up",
  }));
  const operations: admin.ListOperationsResponseJson = {
    reconfigurations: [
      {
        table: "default",
        partition: 61_001,
        step: "seal",
        reason: "repair",
        oldVoters: ["node-1", "node-281"],
        newVoters: ["node-1", "node-9"],
        elapsedSeconds: 0.004,
      },
    ],
    copies: Array.from({ length: 101 }, (_, index) => ({
      table: "default",
      partition: 50_000 + index,
      node: `node-${index}`,
      reason: "repair",
      copiedBytes: `${(100 - index) * 2e8}`,
      totalBytes: "21474836480",
      secondsLeft: 3 * index + 20,
    })),
  };
  const status: admin.GetStatusResponseJson = {
    clusterId: "synthetic",
    generation: "1",
    nodeCount: 1000,
    nodesDown: 40,
    tableCount: 1,
    partitionCount: 100_000,
    partitionsWithoutPrimary: 1,
    partitionsUnderReplicated: 3667,
    reconfigurationsActive: 1,
    copiesActive: 100,
    copiesQueued: 3567,
    copySecondsLeft: 9000,
    redundancySecondsLeft: 1800,
  };
  const responses = {
    GetStatus: status,
    ListNodes: { nodes },
    ListOperations: operations,
    GetPartitionMap: { health: health.toString("base64") },
  };
  for (const [method, json] of Object.entries(responses))
    await page.route(`**/${method}`, (route) => route.fulfill({ json }));
  await page.goto(url);
  await waitForText(page, "#legend", "1 no quorum");
  await waitForText(page, "#tiles", "full redundancy in 30 min");
  await waitForText(page, "#racks h3", "rack-7 0/40 up");
  await waitForText(page, "#reconfigurations", "+node-9 −node-281");
  await waitForText(page, "#copies", "Showing only the oldest 100.");
  await waitForText(page, "#unhealthy", "Showing 12 of 3,668 partitions.");
  assert.equal(await page.locator("#unhealthy button").first().textContent(), "7");
  const firstCellColor = await page
    .locator("#map")
    .evaluate((canvas: HTMLCanvasElement) => [...(canvas.getContext("2d")?.getImageData(1, 1, 1, 1).data ?? [])]);
  assert.deepEqual(firstCellColor, [0xc8, 0x1e, 0x4a, 0xff]);
  await page.locator("#map").click({ position: { x: 2, y: 2 } });
  await waitForText(page, "#map-caption", "Partitions 0 to 39.");
  await page.locator("#map").click({ position: { x: 7 * 36 + 5, y: 5 } });
  await waitForText(page, "#details", "Partition default/7");
  await page.getByRole("button", { name: "Show all" }).click();
  await waitForText(page, "#map-caption", "Partitions 0 to 99999.");
});

testPage("partitions that refuse writes", async (page, url) => {
  const problems = [{ kind: "unavailable", severity: "critical", message: "1 partitions refuse writes." }];
  const responses = {
    GetStatus: { generation: "1", partitionsUnderReplicated: 1, problems },
    GetPartitionMap: { health: Buffer.from([6]).toString("base64") },
  };
  for (const [method, json] of Object.entries(responses))
    await page.route(`**/${method}`, (route) => route.fulfill({ json }));
  await page.goto(url);
  await waitForText(page, "#verdict", "Writes refused");
  await waitForText(page, "#legend", "1 read-only");
});

testPage("the map of a split table names its leaves", async (page, url) => {
  const json = { health: Buffer.from([1, 3, 1]).toString("base64"), indexes: [2, 3, 1] };
  await page.route("**/GetPartitionMap", (route) => route.fulfill({ json }));
  await page.goto(url);
  await waitForText(page, "#map-caption", "3 partitions in hash order, from 2 to 1.");
  assert.equal(await page.locator("#unhealthy button").first().textContent(), "3");
  await page.locator("#map").click({ position: { x: 2, y: 2 } });
  await waitForText(page, "#details", "Partition default/2");
});

testPage("a refused request asks for a token", async (page, url) => {
  await page.route("**/keelson.v1.*/*", (route) =>
    route.request().headers().authorization === "Bearer secret"
      ? route.continue()
      : route.fulfill({ status: 401, json: { message: "no credential" } }),
  );
  await page.goto(url);
  await waitForText(page, "#warnings", "no credential");
  await page.getByLabel("Token").fill("“secret”");
  await page.getByRole("button", { name: "Sign in" }).click();
  await waitForText(page, "#token-error", "Paste it again");
  await page.getByLabel("Token").fill(" secret ");
  await page.getByRole("button", { name: "Sign in" }).click();
  await waitForText(page, "#verdict", "Healthy");
});

testPage("a URL restores the table and the look-up", async (page, url) => {
  cluster.runCommand("table", "create", "parcels", "--partitions", "20");
  await page.goto(url);
  await page.getByLabel("Table").selectOption("parcels");
  await page.getByLabel("Partition key or index").fill("a&b #c");
  await page.getByRole("button", { name: "Find partition" }).click();
  await page.reload();
  await waitForText(page, "#details", "Partition parcels/");
  await waitForText(page, "#details dd", "a&b #c");
  await waitForText(page, "#map-caption", "Partitions 0 to 19.");
  await page.goBack();
  await page.goBack();
  await waitForText(page, "#map-caption", "Partitions 0 to 63.");
  await waitUntil(
    "the default table is selected",
    async () => (await page.locator("#table").inputValue()) === "default",
  );
});

testPage("a failing call makes only its own panel unknown", async (page, url) => {
  const panels = {
    ListNodes: ["#racks", "node-3"],
    ListOperations: ["#copies", "None in progress."],
    GetTraffic: ["#throughput", "5 of 5 running nodes"],
    GetPartitionMap: ["section:has(#map)", "no quorum"],
  };
  await page.goto(url);
  for (const [method, [selector = "", text = ""]] of Object.entries(panels)) {
    await waitForText(page, selector, text);
    await page.route(`**/${method}`, (route) => route.fulfill({ status: 503, json: { message: "injected" } }));
    await waitForText(page, selector, "Unknown: injected");
    assert.equal(await page.locator(selector, { hasText: text }).count(), 0);
    await waitForText(page, "#verdict", "Healthy");
    await page.unroute(`**/${method}`);
  }
  await page.route("**/GetStatus", (route) => route.abort());
  await waitForText(page, "#verdict", "No current data");
  assert.equal(await page.locator(".tile").count(), 0);
});

testPage("a refresh keeps the focus and a pressed button", async (page, url) => {
  for (const nodeCount of [5, 100]) {
    let primaryCount = 0;
    await page.route("**/ListNodes", (route) => {
      const state = ++primaryCount % 2 ? "up" : "down";
      const nodes = Array.from({ length: nodeCount }, (_, index) => ({
        name: `n${index}`,
        rack: "a",
        state,
        primaryCount,
      }));
      return route.fulfill({ json: { nodes } });
    });
    await page.goto(url);
    const button = page.locator('[id="node=n3"]');
    await button.hover();
    await page.mouse.down();
    const pressedCount = primaryCount;
    await waitUntil("the racks have been refreshed", async () => primaryCount > pressedCount + 1);
    assert.equal(await page.evaluate(() => document.activeElement?.id), "node=n3");
    await button.hover();
    await page.mouse.up();
    await waitForText(page, "#details", "Node n3");
  }
});

testPage("long names fit a phone", async (page, url) => {
  const name = "x".repeat(64);
  await page.route("**/ListNodes", (route) => route.fulfill({ json: { nodes: [{ name, rack: name, state: "up" }] } }));
  await page.route("**/ListTables", (route) =>
    route.fulfill({
      json: { tables: [{ name: "default" }, { name, partitionCount: 9, partitionsWithoutPrimary: 1 }] },
    }),
  );
  await page.setViewportSize({ width: 390, height: 800 });
  await page.goto(`${url}#node=${name}`);
  for (const selector of ["#outages", "#racks", "#details"]) await waitForText(page, selector, name);
  await waitForText(page, "#tiles", "Nodes");
  assert.deepEqual(await listOverflowingTexts(page), []);
});

testPage("a finished drain", async (page, url) => {
  cluster.runCommand("node", "drain", "node-1", "--keep-replicas");
  await page.goto(url);
  await waitForText(page, "#racks", "up, drained");
  await waitForText(page, "#tiles", "0 draining, 1 drained");
  cluster.runCommand("node", "undrain", "node-1");
});

testPage("two dead nodes", async (page, url) => {
  await page.goto(url);
  await waitForText(page, "#verdict", "Healthy");
  for (const node of cluster.nodes.slice(3)) process.kill(node.pid, "SIGKILL");
  await waitForText(page, "#verdict", "Partitions unavailable");
  await waitForText(page, "#tiles", "2 down");
  await waitForText(page, "#outages", "Table default: ");
  await page.locator("#unhealthy button.unavailable").first().click();
  await waitForText(page, "#details", "Remedy");
});

testPage("dead manager members", async (page, url) => {
  await page.goto(url);
  for (const [index, member] of cluster.managers.slice(0, 2).entries()) {
    process.kill(member.pid, "SIGKILL");
    if (index === 0) await waitForText(page, "#tiles", "1 unreachable");
  }
  await waitForText(page, "#verdict", "No manager leader");
  await waitForText(page, "#racks", "Unknown");
});
