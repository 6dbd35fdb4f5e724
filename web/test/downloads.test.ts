import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { before, beforeEach, describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import { activateControl, hashData, hashDownload, isFirefox, waitForProgress, waitForText } from "./browser.js";
import { Fixture } from "./fixture.js";
import { type Node, previousBinary } from "./network.js";
import { waitUntil } from "./wait.js";

/** Keeps a download in progress until the test has done its part. */
const THROTTLE = "limit rate over 1 mbytes/second";

describe("downloads", () => {
  const fixture = new Fixture();
  const { network, downloadDirectory } = fixture;
  const data = randomBytes(48 << 20);
  let cid = "";

  async function startSave(fileCID: string, prepare?: () => void): Promise<Page> {
    const page = await fixture.openPage(`#/lumen/${fileCID}`, prepare);
    await activateControl(page, "Save");
    return page;
  }

  /** A browser reaches a node behind NAT only if one of its relays, the 5 closest public nodes, runs and accepts carriers. */
  function isReachable(target: Node, stopped: Node[]): boolean {
    const getDistance = (node: Node) => BigInt(`0x${node.id}`) ^ BigInt(`0x${target.id}`);
    const candidates = network.nodes.filter((node) => !node.isBehindNAT).sort((a, b) => (getDistance(a) < getDistance(b) ? -1 : 1));
    return !target.isBehindNAT || candidates.slice(0, 5).some((relay) => !relay.isPrevious && !stopped.includes(relay));
  }

  /** Saves a file of which only holders that pass isAllowed are running. */
  async function saveFromHolders(isAllowed: (node: Node) => boolean): Promise<void> {
    const { content, upload, others } = await waitUntil("a file has such a holder", async () => {
      const content = randomBytes(500_000);
      const upload = await network.putFile(content);
      const holders = network.nodes.filter((node) => upload.chunks[0]?.receipts.some((receipt) => receipt.node_id === node.id));
      const others = holders.filter((node) => !isAllowed(node));
      return holders.some((node) => isAllowed(node) && isReachable(node, others)) ? { content, upload, others } : undefined;
    });
    const sendSignal = (signal: NodeJS.Signals) => others.map((node) => node.process?.kill(signal));
    sendSignal("SIGSTOP");
    try {
      await startSave(upload.cid);
      assert.equal(await hashDownload(downloadDirectory, upload.cid), hashData(content));
    } finally {
      sendSignal("SIGCONT");
    }
  }

  before(async () => {
    ({ cid } = await network.putFile(data));
  });

  beforeEach(() => {
    for (const name of readdirSync(downloadDirectory)) {
      rmSync(join(downloadDirectory, name), { force: true });
    }
  });

  test("with UDP blocked", async () => {
    network.dropPackets("meta l4proto udp");
    await startSave(cid);
    assert.equal(await hashDownload(downloadDirectory, cid), hashData(data));
  });

  test("past Chromium's limit of 500 connections", { skip: isFirefox }, async () => {
    // The closed connections are those that a long download from a large network leaves behind.
    const page = await startSave(cid, () => {
      const connections = Array.from({ length: 500 }, () => new RTCPeerConnection());
      const state = Object.assign(window, { refusalCount: 0 });
      window.RTCPeerConnection = new Proxy(RTCPeerConnection, {
        construct(target, parameters) {
          try {
            return new target(...parameters);
          } catch (error) {
            state.refusalCount++;
            for (const connection of connections.splice(0)) {
              connection.close();
            }
            throw error;
          }
        },
      });
    });
    assert.equal(await hashDownload(downloadDirectory, cid), hashData(data));
    assert.ok(await page.evaluate("refusalCount > 0"), "Chromium has refused no connection");
  });

  test("from holders behind strict NAT", () => saveFromHolders((node) => node.isBehindNAT));

  test("from holders of the previous release", { skip: !previousBinary }, () => saveFromHolders((node) => node.isPrevious));

  test("while 4 nodes are killed", async () => {
    network.dropPackets(THROTTLE);
    const page = await startSave(cid);
    await waitForProgress(page);
    await network.killNodes(network.nodes.filter((node) => !node.isPrevious && !node.isBehindNAT).slice(0, 4));
    await waitForText(page, "Keep this tab open");
    network.dropPackets();
    assert.equal(await hashDownload(downloadDirectory, cid), hashData(data));
    await waitForText(page, "Verified all 48 MiB");
  });
});
