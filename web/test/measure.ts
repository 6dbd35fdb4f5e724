// Measures a new reader, in the network of `bench/carriers --serve`. docs/browser.md has the command.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { hashData, hashDownload, launchBrowser } from "./browser.js";
import { serveDirectory } from "./static-server.js";

function getVariable(name: string): string {
  return process.env[name] ?? assert.fail(`${name} is not set`);
}

/** Returns what has been sent into the reader's link at either end. */
function countLinkBytes(): number {
  const countSentBytes = (namespace: string) =>
    Number(execFileSync("ip", ["netns", "exec", namespace, "cat", `/sys/class/net/${namespace}/statistics/tx_bytes`]));
  return countSentBytes(getVariable("NODE_NAMESPACE")) + countSentBytes(getVariable("READER_NAMESPACE"));
}

/** Runs in the page. It saves the file as soon as it can, and counts milliseconds from the first dial. */
function timeSave(): void {
  const times = { start: 0, opened: 0, saved: 0 };
  Object.assign(window, { times });
  window.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(configuration?: RTCConfiguration) {
      super(configuration);
      times.start ||= performance.now();
    }
  };
  new MutationObserver(() => {
    const button = document.querySelector<HTMLElement>(".toolbar button");
    if (button && !times.opened) {
      times.opened = performance.now() - times.start; // The page has the file's type, from its first block.
      button.click();
    }
    if (document.querySelector("a[download]")) {
      times.saved ||= performance.now() - times.start;
    }
  }).observe(document, { childList: true, subtree: true });
}

const directory = mkdtempSync(join(tmpdir(), "lumen-measure-"));
execFileSync(getVariable("LUMEN_BINARY"), ["web", "--output", directory]);
const server = await serveDirectory(directory, 8000);
const downloadDirectory = join(directory, "downloads");
const browser = await launchBrowser(downloadDirectory);
try {
  const content = readFileSync(getVariable("CONTENT"));
  const page = await browser.newPage();
  await page.evaluateOnNewDocument(timeSave);
  const initialLinkBytes = countLinkBytes();
  await page.goto(`http://localhost:8000/#/lumen/${getVariable("CID")}`);
  const hash = await hashDownload(downloadDirectory, getVariable("CID"));
  const sendRatio = (countLinkBytes() - initialLinkBytes) / content.length;
  assert.equal(hash, hashData(content));
  const { start, opened, saved } = (await page.evaluate("times")) as { start: number; opened: number; saved: number };
  const rate = (8 * content.length) / saved / 1000;
  console.log(
    `start ${start.toFixed()} ms, first byte ${opened.toFixed()} ms, ${rate.toFixed(1)} Mbit/s, send ratio ${sendRatio.toFixed(2)}`,
  );
} finally {
  await browser.close();
  server.close();
  rmSync(directory, { recursive: true });
}
