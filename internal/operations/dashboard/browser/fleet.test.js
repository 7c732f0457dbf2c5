// Tests on 2,000 synthetic nodes, which TestInBrowser serves at FLEET_URL.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, saveScreenshot } from "./page.js";

const fleetUrl = String(process.env.FLEET_URL);

test("shows 2,000 nodes on one screen and keeps names as text", async (t) => {
  const { page, problems } = await openPage(t, fleetUrl);
  await saveScreenshot(page, "fleet");
  assert.equal(await page.locator(".rack").count(), 50);
  assert.equal(await page.locator(".tile").count(), 2000);
  assert.equal(await page.locator(".tile.down").count(), 40);
  const { y, height } = await page.locator("#racks").evaluate((racks) => racks.getBoundingClientRect());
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
    assert.ok((await page.locator(`#${id}`).textContent())?.includes(markup), id);
  }
  assert.equal(await page.locator("main img, aside img").count(), 0);
  await page.keyboard.press("Escape");
  assert.ok(await page.locator("#detail").isHidden());
  assert.deepEqual(problems, []);
});

test("sends no request while the page is hidden", async (t) => {
  const { page } = await openPage(t, fleetUrl);
  const requestCount = await page.evaluate(async () => {
    let count = 0;
    Object.defineProperty(document, "hidden", { value: true });
    Object.assign(window, { fetch: () => count++ });
    await new Promise((resolve) => setTimeout(resolve, 2500));
    return count;
  });
  assert.equal(requestCount, 0);
});

test("shows 16 cells and the tenants, and selects a cell", async (t) => {
  const { page, problems } = await openPage(t, String(process.env.CELLS_URL));
  await saveScreenshot(page, "cells");
  assert.equal(await page.locator("#cells .card").count(), 16);
  assert.match(await page.locator("#cells .down").innerText(), /cell-5\s+no quorum/);
  assert.match(await page.locator("#tenants tr").first().innerText(), /tenant-250\s+159\s+[\d.]+ GiB\s+40\s+0\s+0/);
  assert.match(await page.locator("#summary").innerText(), /Refused requests\s+40/);
  assert.match(await page.locator("#summary").innerText(), /Streams, without cell-5.*Fully protected\s+≤ 100%.*Longest pause\s+over 3 s/s);
  assert.match(await page.locator("#cell-7.degraded").innerText(), /etcd 2\/3\s+[\d,]+ streams, headroom [\d,]+/);
  await page.locator("#cell-3").click();
  assert.match(await page.locator(".rack h3", { hasText: "rack-25" }).innerText(), /down/);
  assert.equal(await page.locator("#racks button").count(), 125);
  assert.equal(await page.locator("#coordinators .card").count(), 3);
  await page.setViewportSize({ width: 390, height: 844 });
  await saveScreenshot(page, "cells-phone");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  assert.deepEqual(problems, []);
});

test("shows the busiest tenant beside the refused ones, and sorts both tables", async (t) => {
  const { page } = await openPage(t, String(process.env.CELLS_URL));
  const listTenants = async () => (await page.locator("#tenants td:first-child").allInnerTexts()).slice(0, 2);
  assert.deepEqual(await listTenants(), ["tenant-250", "tenant-0"]);
  await page.getByRole("button", { name: "Memory" }).click();
  assert.deepEqual(await listTenants(), ["tenant-0", "tenant-1"]);
  await page.getByRole("button", { name: "Interrupted" }).click();
  assert.match(await page.locator("#tenants tr").first().innerText(), /tenant-200\s.*\s0\s+11$/);
  const listEvents = () => page.locator("#events td:nth-child(2)").allInnerTexts();
  assert.deepEqual(await listEvents(), ["stall", "throttle"]);
  await page.getByRole("button", { name: "Last seen" }).click();
  assert.deepEqual(await listEvents(), ["throttle", "stall"]);
});

test("moves the focus to the details and back, and closes a lookup", async (t) => {
  const { page } = await openPage(t, fleetUrl);
  const getFocusedId = () => page.evaluate(() => document.activeElement?.id);
  await page.locator(".card", { hasText: "gateway-0" }).click();
  assert.equal(await getFocusedId(), "detail");
  await page.keyboard.press("Escape");
  assert.equal(await getFocusedId(), "gateway/gateway-0");
  await page.getByLabel("response or message ID").fill("absent");
  await page.keyboard.press("Enter");
  assert.ok(await page.locator("#session").isVisible());
  await page.getByLabel("Close the lookup").click();
  assert.ok(await page.locator("#session").isHidden());
});

test("a low window can close the details, and always shows that it is not updating", async (t) => {
  const viewport = { width: 802, height: 293 };
  const { page } = await openPage(t, fleetUrl, { viewport });
  /** @param {string} selector */
  const requireInViewport = async (selector) => {
    const box = await page.locator(selector).boundingBox();
    assert.ok(box && box.y >= 0 && box.y + box.height <= viewport.height, `${selector} is at y = ${box?.y}`);
  };
  await page.locator("#racks button").first().click();
  await requireInViewport("#detail-close");
  await page.context().setOffline(true);
  await page.getByText("Not updating").waitFor();
  await saveScreenshot(page, "low", false);
  await requireInViewport("#health");
  await page.locator("#detail-close").click();
  assert.ok(await page.locator("#detail").isHidden());
});
