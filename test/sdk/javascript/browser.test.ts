import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.ts";

declare global {
  interface Window {
    createSession(id: string): Promise<Response>;
    events: string[];
    openCount: number;
    source: EventSource;
  }
}

const tokenCount = 240;

test("EventSource receives each event once through node and gateway kills", async (t) => {
  const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim() });
  t.after(() => browser.close());
  const cluster = await Cluster.start(t);
  const page = await browser.newPage();
  await page.goto(`${cluster.gateway.url}/healthz`);

  await page.evaluate(async (max_tokens) => {
    window.createSession = (id) => fetch("/v1/sessions", { method: "POST", body: JSON.stringify({ id, model: "fake", prompt: "Hi", max_tokens }) });
    await (await window.createSession("faulty")).body!.cancel();
    Object.assign(window, { events: [], openCount: 0, source: new EventSource("/v1/sessions/faulty/events?after=0") });
    window.source.onopen = () => window.openCount++;
    for (const type of ["token", "done"]) {
      window.source.addEventListener(type, (event) => window.events.push(`id: ${event.lastEventId}\nevent: ${type}\ndata: ${event.data}\n\n`));
    }
  }, tokenCount);
  await page.waitForFunction(() => window.events.length >= 10);
  await cluster.killOwner("faulty");
  await page.waitForFunction(() => window.events.length >= 60);
  assert.equal(await page.evaluate(() => window.openCount), 1);
  await cluster.restartGateway();

  // After the done event, the browser reconnects once more and stops at the 204.
  await page.waitForFunction(() => window.source.readyState === EventSource.CLOSED);
  assert.equal(await page.evaluate(() => window.openCount), 2);
  const events = await page.evaluate(() => window.events);
  assert.equal(events.length, tokenCount + 1);
  assert.equal(events.join(""), await page.evaluate(async () => (await window.createSession("reference")).text()));
});
