// Opens the dashboard in Chromium. Screenshots go to bin/screenshots.
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { chromium } from "playwright-core";

/**
 * @param {import("node:test").TestContext} t
 * @param {string} url
 * @param {import("playwright-core").BrowserContextOptions} options
 */
export async function openPage(t, url, options = {}) {
  const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim() });
  t.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1440, height: 1000 }, ...options });
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
  await page.goto(url);
  await page.locator("#updated", { hasText: "Updated" }).waitFor();
  return { page, problems };
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} name
 */
export function saveScreenshot(page, name) {
  return page.screenshot({ path: join(import.meta.dirname, "../../../../bin/screenshots", `${name}.png`), fullPage: true });
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
export function waitForText(page, selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}
