// Opens the dashboard in Chromium. Screenshots go to bin/screenshots.
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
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
  await waitForText(page, "#updated", "Updated");
  return { page, problems };
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} name
 */
export function saveScreenshot(page, name, fullPage = true) {
  return page.screenshot({ path: join(import.meta.dirname, "../../../../bin/screenshots", `${name}.png`), fullPage });
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
export async function waitForText(page, selector, hasText) {
  try {
    await page.locator(selector, { hasText }).first().waitFor();
  } catch (cause) {
    throw new Error(`no ${selector} has the text ${hasText}. The page shows:\n${await page.locator("body").innerText()}`, { cause });
  }
}

/**
 * Polls until check passes, and throws its last error after 30 s.
 * @param {() => Promise<void>} check
 */
export async function waitUntil(check) {
  const deadline = Date.now() + 30_000;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
    await setTimeout(100);
  }
}
