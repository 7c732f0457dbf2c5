// Run by TestInBrowser. Screenshots go to bin/screenshots.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { Cluster, waitUntil } from "../../../test/sdk/javascript/cluster.js";

async function openPage(t, url) {
  const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim() });
  t.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1440, height: 1000 } });
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
  await page.goto(url);
  await page.locator("#connection.healthy").waitFor();
  return { page, problems };
}

function saveScreenshot(page, name) {
  return page.screenshot({ path: join(import.meta.dirname, "../../../bin/screenshots", `${name}.png`) });
}

test("shows 2,000 nodes on one screen and keeps names as text", async (t) => {
  const { page, problems } = await openPage(t, process.env.FLEET_URL);
  await saveScreenshot(page, "fleet");
  assert.equal(await page.locator(".rack").count(), 50);
  assert.equal(await page.locator(".cell").count(), 2000);
  assert.equal(await page.locator(".cell.down").count(), 40);
  const { y, height } = await page.locator("#racks").boundingBox();
  assert.ok(y + height <= 1000, `the racks end at ${y + height} px`);
  const renderMilliseconds = await page.evaluate(() => Array.from({ length: 5 }, () => {
    const startTime = performance.now();
    window.dispatchEvent(new Event("resize"));
    document.body.getBoundingClientRect();
    return Math.round(performance.now() - startTime);
  }));
  t.diagnostic(`render and layout: ${renderMilliseconds.join(", ")} ms`);

  const markup = '<img/src=x>"&amp;';
  await page.getByRole("searchbox").fill(" Unreachable");
  assert.equal(await page.locator("#racks .card").count(), 40);
  await page.locator(".card", { hasText: markup }).click();
  for (const id of ["detail-name", "detail-fields", "warnings", "events", "timeline"]) {
    assert.ok((await page.locator(`#${id}`).textContent()).includes(markup), id);
  }
  assert.equal(await page.locator("main img, aside img").count(), 0);
  await page.keyboard.press("Escape");
  assert.ok(await page.locator("#detail").isHidden());
  assert.deepEqual(problems, []);
});

test("sends no request while the page is hidden", async (t) => {
  const { page } = await openPage(t, process.env.FLEET_URL);
  const requestCount = await page.evaluate(async () => {
    let count = 0;
    Object.defineProperty(document, "hidden", { value: true });
    window.fetch = () => count++;
    await new Promise((resolve) => setTimeout(resolve, 2500));
    return count;
  });
  assert.equal(requestCount, 0);
});

test("follows a real cluster through node and gateway kills", async (t) => {
  const cluster = await Cluster.start(t, "--tls");
  const { page, problems } = await openPage(t, cluster.gateway.admin_url);
  await page.locator("#racks .card.healthy").nth(2).waitFor();
  await saveScreenshot(page, "idle");
  const body = JSON.stringify({ id: "watched", model: "fake", prompt: "Hello", max_tokens: 10000 });
  const stream = await fetch(`${cluster.gateway.url}/v1/sessions`, { method: "POST", body });
  await page.getByText("1/192 streams").waitFor();
  await waitUntil("tokens are saved", async () => (await (await fetch(`${cluster.gateway.url}/v1/sessions/watched`)).json()).last_event_id > 10);

  await cluster.killOwner("watched");
  const killed = page.locator("#racks .card.down", { hasText: "gone" });
  await killed.click();
  const name = await page.locator("#detail-name").textContent();
  await page.locator("#events .failover", { hasText: `${name}: owner` }).first().waitFor();
  await page.locator("#timeline circle").first().waitFor();
  assert.equal(await page.locator("#racks .card").count(), 3);
  await saveScreenshot(page, "kill");
  assert.deepEqual(problems, []);

  await stream.body.cancel();
  cluster.killGateway();
  await page.getByText("Not updating").waitFor();
});
