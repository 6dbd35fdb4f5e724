import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readdirSync } from "node:fs";
import { before, describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import { activateControl, hashData, hashDownload, waitForProgress, waitForText } from "./browser.js";
import { Fixture } from "./fixture.js";

describe("failures", () => {
  const fixture = new Fixture();
  const { network, downloadDirectory } = fixture;
  const data = randomBytes(40 << 20);
  let cid = "";
  const listSavedFiles = () => readdirSync(downloadDirectory).filter((name) => name.startsWith(cid));

  async function startSlowSave(): Promise<Page> {
    network.dropPackets("limit rate over 1 mbytes/second");
    const page = await fixture.openPage(`#/lumen/${cid}`);
    await activateControl(page, "Save");
    await waitForProgress(page);
    return page;
  }

  before(async () => {
    ({ cid } = await network.putFile(data));
  });

  test("a takedown blocks one file of a tree", async () => {
    const tree = await network.putTree({ "allowed.txt": "allowed text", "blocked.txt": "blocked text" });
    await network.run("takedown", `${tree.cid}/blocked.txt`, "--yes");
    const page = await fixture.openPage(`#/lumen/${tree.cid}/blocked.txt`);
    await waitForText(page, "This content has been taken down.");
    await page.evaluate((link) => location.assign(link), `#/lumen/${tree.cid}/allowed.txt`);
    await waitForText(page, "allowed text");
  });

  test("a canceled save and a closed tab leave no file", async () => {
    await (await startSlowSave()).close();
    const page = await startSlowSave();
    await activateControl(page, "Cancel");
    network.dropPackets();
    const marker = await network.putFile("marker");
    await page.evaluate((link) => location.assign(link), `#/lumen/${marker.cid}`);
    await waitForText(page, "marker");
    await activateControl(page, "Save");
    await hashDownload(downloadDirectory, marker.cid);
    assert.deepEqual(listSavedFiles(), []);
  });

  test("a lost connection leaves no file, names the cause, and allows another try", async () => {
    const page = await startSlowSave();
    network.dropPackets("");
    await waitForText(await fixture.openPage(""), "No bootstrap peer has answered.");
    await page.bringToFront();
    await waitForText(page, "No node with this content answered in time.");
    assert.deepEqual(listSavedFiles(), []);
    network.dropPackets();
    await activateControl(page, "Try again");
    assert.equal(await hashDownload(downloadDirectory, cid), hashData(data));
  });
});
