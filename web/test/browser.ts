// Drives the browser that LUMEN_BROWSER names: chromium or firefox.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { createReadStream, existsSync, mkdirSync, readdirSync, statSync } from "node:fs";
import { delimiter, join } from "node:path";
import { pipeline } from "node:stream/promises";
import puppeteer, { type Browser, type LaunchOptions, type Page } from "puppeteer-core";
import { TIMEOUT, waitUntil } from "./wait.js";

export const isFirefox = process.env.LUMEN_BROWSER === "firefox";

function findProgram(...names: string[]): string {
  const paths = names.flatMap((name) => (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, name)));
  return paths.find(existsSync) ?? assert.fail(`none of ${names.join(", ")} is on PATH`);
}

export function launchBrowser(downloadDirectory: string): Promise<Browser> {
  mkdirSync(downloadDirectory, { recursive: true });
  const getChromiumOptions = (): LaunchOptions => ({
    executablePath: findProgram("chromium", "chromium-browser"),
    downloadBehavior: { policy: "allow", downloadPath: downloadDirectory },
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--disable-component-update",
      "--no-proxy-server",
      ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
    ],
  });
  const getFirefoxOptions = (): LaunchOptions => ({
    browser: "firefox",
    executablePath: findProgram("firefox-esr", "firefox"),
    extraPrefsFirefox: {
      "browser.download.folderList": 2,
      "browser.download.dir": downloadDirectory,
      "browser.download.alwaysOpenPanel": false,
      "network.proxy.type": 0,
    },
  });
  return puppeteer.launch({ ...(isFirefox ? getFirefoxOptions() : getChromiumOptions()), timeout: TIMEOUT });
}

export function getText(page: Page, selector = "body"): Promise<string> {
  return page.$eval(selector, (element) => (element as HTMLElement).innerText.replaceAll("\u00a0", " "));
}

export function waitForText(page: Page, expected: string): Promise<boolean> {
  return waitUntil(`the page has the text ${JSON.stringify(expected)}`, async () => {
    const text = await getText(page);
    assert.ok(text.includes(expected), `the page has the text ${JSON.stringify(text.slice(0, 2000))}`);
    return true;
  });
}

/** Activates a link or a button with the keyboard. */
export async function activateControl(page: Page, label: string): Promise<void> {
  const focusControl = (text: string) => {
    const control = [...document.querySelectorAll<HTMLElement>("a, button")].find((element) => element.textContent === text);
    control?.focus();
    return document.activeElement === control;
  };
  await waitUntil(`the page has the control ${JSON.stringify(label)}`, () => page.evaluate(focusControl, label));
  await page.keyboard.press("Enter");
}

export async function waitForProgress(page: Page): Promise<void> {
  await waitUntil("the save has made progress", () => page.$eval("progress", (progress) => progress.value));
}

export function hashData(data: string | Uint8Array): string {
  return createHash("sha256").update(data).digest("hex");
}

/** Returns the files that the browser presents as complete. Firefox keeps an empty file beside a partial one. */
function listDownloads(directory: string): string[] {
  const names = readdirSync(directory).filter((name) => !/\.(crdownload|part)$|^\./.test(name));
  return names.filter((name) => statSync(join(directory, name), { throwIfNoEntry: false })?.size);
}

/** Returns the hash of the download whose name starts with prefix, once it is complete. */
export async function hashDownload(directory: string, prefix: string): Promise<string> {
  const name = await waitUntil(`${prefix} is saved`, () => listDownloads(directory).find((name) => name.startsWith(prefix)));
  const hash = createHash("sha256");
  await pipeline(createReadStream(join(directory, name)), hash);
  return hash.digest("hex");
}
