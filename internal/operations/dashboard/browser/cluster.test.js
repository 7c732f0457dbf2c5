// Tests on clusters of real processes, run by TestInBrowser.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { startCluster } from "./cluster.js";
import { openPage, saveScreenshot, waitForText, waitUntil } from "./page.js";

const phone = { viewport: { width: 390, height: 844 }, timezoneId: "Asia/Kolkata" };

test("shows a crash and explains a response's pause, also on a phone", async (t) => {
  const cluster = await startCluster(t, "--tls");
  const { page, problems } = await openPage(t, cluster.dashboardUrls[0], phone);
  await waitForText(page, "#health", "Healthy");
  const body = JSON.stringify({ model: "fake", input: "Hello", stream: true, max_output_tokens: 10000 });
  const response = await fetch(`${cluster.apiUrl}/v1/responses`, { method: "POST", body });
  assert.ok(response.ok && response.body);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  while (!text.includes("output_text.delta")) text += (await reader.read()).value ?? assert.fail(text);
  const responseId = String(text.match(/resp_\w+/));
  const { owner } = await cluster.getSession(String(response.headers.get("Tandem-Session-Id")));
  cluster.sendSignal("SIGKILL", owner);

  await waitForText(page, "#racks .card.down", "gone");
  await waitForText(page, "#health", "Degraded");
  await waitForText(page, "#events tr:first-child", new RegExp(`GMT\\+5:30failover${owner}: owner`));
  await page.locator("#timeline circle").first().waitFor();
  assert.equal(await page.locator("#racks .card").count(), 3);
  await page.getByLabel("response or message ID").fill(` ${responseId} `);
  await page.keyboard.press("Enter");
  await waitForText(page, "#session", new RegExp(`GMT\\+5:30 · pause of [\\d.]+ m?s · ${owner}: owner`));
  assert.match(cluster.runTandem("status", "session", responseId), new RegExp(`pause +owner_\\w+ +${owner}`));
  const clipped = await page.locator("html, .events, #events td").evaluateAll((elements) => elements.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.tagName));
  await saveScreenshot(page, "phone");
  assert.deepEqual(clipped, []);
  assert.deepEqual(problems, []);

  await page.getByLabel("response or message ID").fill("a<img src=x>b");
  await page.keyboard.press("Enter");
  await waitForText(page, "#session", '"a<img src=x>b": not found');
  await reader.cancel();
});

test("counts each lost session once, alike on an early and a late page of two gateways", async (t) => {
  const cluster = await startCluster(t, "--store=", "--nodes=5", "--racks=5", "--gateways=2");
  const { page } = await openPage(t, cluster.dashboardUrls[0]);
  const sessionIds = Array.from({ length: 60 }, (_, index) => `s${index}`);
  const idleIds = sessionIds.slice(0, 30);
  for (const id of sessionIds) assert.equal(await cluster.createSession(id, idleIds.includes(id) ? 1 : 10000), 200);
  // Rebalancing may move a running session at any time, so only the idle ones have known members.
  const replicaSets = (await Promise.all(idleIds.map(cluster.getSession))).map(({ owner, buddies, standby }) => [owner, ...buddies, standby]);
  const killedNames = replicaSets[0];
  cluster.sendSignal("SIGSTOP", ...killedNames);
  cluster.sendSignal("SIGKILL", ...killedNames);

  // The page must account for every session before a request reveals the loss of an idle one.
  await waitUntil(async () => {
    const summary = await page.locator("#summary").innerText();
    const [, liveCount, failedCount] = summary.match(/Sessions\s+(\d+)\s.*\s0 repairing, (\d+) failed/is) ?? [];
    assert.equal(Number(liveCount) + Number(failedCount), sessionIds.length, summary);
  });
  const hasFailed = (await Promise.all(sessionIds.map(cluster.getSession))).map(({ state }) => state === "failed");
  assert.deepEqual(hasFailed.slice(0, idleIds.length), replicaSets.map((names) => names.every((name) => killedNames.includes(name))));
  const lostCount = hasFailed.filter(Boolean).length;
  await waitForText(page, "#summary small", new RegExp(`^0 repairing, ${lostCount} failed`));
  await waitForText(page, "#warnings", `sessions failed in the last 10 minutes: ${lostCount} (session_lost)`);
  await waitForText(page, "#warnings", "gone without a drain");
  await waitForText(page, "#health", "Critical");
  assert.doesNotMatch(await page.locator("#summary").innerText(), /100%/);
  await saveScreenshot(page, "lost");

  const late = await openPage(t, cluster.dashboardUrls[1]);
  assert.equal(await late.page.locator(".rack h3 .down").count(), killedNames.length);
  for (const selector of ["#warnings", "#events :is(.failure, .failover)"]) {
    // The pages refresh at different times.
    await waitUntil(async () => assert.deepEqual(await late.page.locator(selector).allInnerTexts(), await page.locator(selector).allInnerTexts()));
  }
});

for (const flags of ["--nodes=3", "--nodes=8 --racks=4", "--nodes=5 --racks=3", "--nodes=4 --racks=1", "--nodes=4 --racks=4 --buddies=2"]) {
  test(`the headroom is what the cluster admits with ${flags}`, async (t) => {
    const cluster = await startCluster(t, "--queue-timeout=0", "--max-streams=32", ...flags.split(" "));
    for (let index = 0; index < 20; index++) assert.equal(await cluster.createSession(`initial${index}`), 200);
    const { page } = await openPage(t, cluster.dashboardUrls[0]);
    const headroom = Number((await page.locator("#summary").innerText()).match(/headroom (\d+)/)?.[1]);
    let admittedCount = 0;
    let refusedCount = 0;
    while (refusedCount < 10) {
      const status = await cluster.createSession(`s${admittedCount + refusedCount}`);
      if (status === 200) admittedCount++;
      else refusedCount++;
    }
    t.diagnostic(`headroom ${headroom}, admitted ${admittedCount}`);
    // A node's reserve is a whole number of slots, and placement is random.
    const tolerance = 2 * (await page.locator("#racks .card").count());
    assert.ok(Math.abs(admittedCount - headroom) <= tolerance, `headroom is ${headroom}, but ${admittedCount} sessions were admitted`);
    await waitForText(page, "#warnings", "requests refused in the last minute: 10 (no_capacity)");
    await waitForText(page, "#summary small", /^headroom \d, limited by slots$/);
    await waitForText(page, "#health", "Critical");
  });
}

test("shows the queue", async (t) => {
  const cluster = await startCluster(t, "--nodes=2", "--max-streams=1", "--queue-timeout=10m");
  assert.equal(await cluster.createSession("running"), 200);
  cluster.createSession("queued").catch(() => "the cluster has stopped");
  const { page } = await openPage(t, cluster.dashboardUrls[0]);
  await waitForText(page, "#warnings", "requests waiting for capacity: 1 (slots)");
  await waitForText(page, "#summary small", /^oldest .+, for slots$/);
});

test("names exhausted memory", async (t) => {
  const cluster = await startCluster(t, "--queue-timeout=0", "--memory=2MiB");
  const { page } = await openPage(t, cluster.dashboardUrls[0]);
  for (let index = 0; index < 40; index++) await cluster.createSession(`s${index}`);
  await waitForText(page, "#health", "Critical");
  await waitForText(page, "#warnings", "lack of memory");
  await waitForText(page, "#summary", "limited by memory");
  await saveScreenshot(page, "memory");
});

test("the headroom follows memory", async (t) => {
  // A refusal for lack of CPU is brief, so the queue hides it.
  const cluster = await startCluster(t, "--queue-timeout=5s", "--memory=64MiB", "--block-size=1024", "--instant-prompts");
  const createLargeSession = () => cluster.createSession(crypto.randomUUID(), 10000, crypto.randomUUID().repeat(2800));
  for (let index = 0; index < 10; index++) assert.equal(await createLargeSession(), 200);
  const { page } = await openPage(t, cluster.dashboardUrls[0]);
  const headroom = Number((await page.locator("#summary").innerText()).match(/headroom (\d+)/)?.[1]);
  let admittedCount = 0;
  while ((await createLargeSession()) === 200) admittedCount++;
  t.diagnostic(`headroom ${headroom}, admitted ${admittedCount}`);
  assert.ok(Math.abs(admittedCount - headroom) <= 4, `headroom is ${headroom}, but ${admittedCount} sessions were admitted`);
});

test("a lookup refreshes, and ends on a frozen gateway", async (t) => {
  const cluster = await startCluster(t);
  const { page } = await openPage(t, cluster.dashboardUrls[0]);
  await cluster.createSession("first");
  await page.getByLabel("response or message ID").fill("first");
  await page.keyboard.press("Enter");
  await waitForText(page, "#session", "generating");
  await fetch(`${cluster.apiUrl}/v1/sessions/first/cancel`, { method: "POST" });
  await waitForText(page, "#session", "idle");
  cluster.sendSignal("SIGSTOP", "gateway-0");
  await page.keyboard.press("Enter");
  await waitForText(page, "#session", "does not answer").finally(() => cluster.sendSignal("SIGCONT", "gateway-0"));
});

test("distinguishes a drain, a dead node and a dead rack", async (t) => {
  const cluster = await startCluster(t, "--nodes=6", "--racks=4");
  const { page } = await openPage(t, cluster.dashboardUrls[0]);
  cluster.runTandem("drain", "node-3");
  await waitForText(page, ".rack h3", "rack-3drained");
  await waitForText(page, "#health", "Healthy");
  assert.equal(await page.locator("#racks .down").count(), 0);

  cluster.sendSignal("SIGKILL", "node-0");
  await page.getByRole("searchbox").fill("node-0");
  await waitForText(page, ".card.down", "node-0");
  assert.equal(await page.locator(".rack h3 .down").count(), 0);
  cluster.sendSignal("SIGKILL", "node-4");
  await waitForText(page, ".rack h3", "rack-0down");
  await waitForText(page, "#warnings", "gone without a drain: node-0, node-4");
  cluster.runTandem("forget", "rack-0");
  await waitForText(page, "#health", "Healthy");
});

test("names a drain as the cause after the drained node has left", async (t) => {
  const cluster = await startCluster(t);
  await cluster.createSession("moved");
  const { owner } = await cluster.getSession("moved");
  cluster.runTandem("drain", owner);
  assert.match(cluster.runTandem("status", "moved"), new RegExp(`move +drain +${owner}`));
});

test("shows a dead coordinator, and a lost quorum even on a late page", async (t) => {
  const cluster = await startCluster(t, "--coordinators=3", "--gateways=2", "--tls");
  const { page } = await openPage(t, cluster.dashboardUrls[0]);
  cluster.sendSignal("SIGKILL", "coordinator-1");
  await waitForText(page, "#coordinators .down", "coordinator-1");
  await waitForText(page, "#health", "Degraded");
  cluster.sendSignal("SIGSTOP", "coordinator-2");
  const late = await openPage(t, cluster.dashboardUrls[1]);
  for (const current of [page, late.page]) {
    await waitForText(current, "#verdict", /Critical\s*the coordinators have no quorum/);
    await waitForText(current, "#coordinators .down", "coordinator-2");
    assert.equal(await current.locator("#racks .card").count(), 3);
    assert.doesNotMatch(await current.locator("body").innerText(), /rpc error|deadline/i);
  }
  await saveScreenshot(page, "quorum");
  assert.throws(() => cluster.runTandem("status"), { status: 1, stdout: /coordinator-1 +unreachable.*Health: critical/s });
});

test("reports a frozen or killed gateway within seconds", async (t) => {
  const cluster = await startCluster(t);
  const { page } = await openPage(t, cluster.dashboardUrls[0]);
  cluster.sendSignal("SIGSTOP", "gateway-0");
  const startTime = Date.now();
  await page.getByText("Not updating").waitFor({ timeout: 5000 });
  t.diagnostic(`reported after ${Date.now() - startTime} ms`);
  cluster.sendSignal("SIGCONT", "gateway-0");
  await waitForText(page, "#health", "Healthy");
  cluster.sendSignal("SIGKILL", "gateway-0");
  await waitForText(page, "#health", "Not updating");
});

test("a refresh keeps a key press and the selected text", async (t) => {
  const cluster = await startCluster(t);
  const { page } = await openPage(t, cluster.dashboardUrls[0]);
  await page.locator(".card", { hasText: "gateway-0" }).focus();
  await page.keyboard.down("Space");
  await cluster.createSession("first");
  await waitForText(page, "#gateways", "1 stream");
  await page.keyboard.up("Space");
  await waitForText(page, '[aria-pressed="true"]', "gateway-0");
  for (const selector of ["#detail-fields dd:last-child", "#summary dt", ".rack h3 span"]) {
    const element = page.locator(selector).first();
    await element.selectText();
    await cluster.createSession(crypto.randomUUID());
    await setTimeout(1500);
    assert.equal(await page.evaluate(() => String(getSelection()).trim()), await element.innerText());
  }
});
