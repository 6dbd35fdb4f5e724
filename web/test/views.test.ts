import assert from "node:assert/strict";
import { mkdirSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import { activateControl, getText, hashData, hashDownload, isFirefox, waitForText } from "./browser.js";
import { CLIENT_URL, Fixture } from "./fixture.js";
import { READER_ADDRESS } from "./network.js";
import { createVideo, PDF, PNG, SCRIPTED_HTML, SCRIPTED_SVG, VIDEO_SECONDS } from "./samples.js";
import { waitUntil } from "./wait.js";

const MARKUP_NAME = `<img src=x onerror="alert(1)"> 100% #1?&é.txt`;
const ENTRY_COUNT = 2000;
const ABSENT_CID = "bafkr4iemwuvvtvmzxpemtp52xqy5qn4ov6frcuvqg6glrm5iv7wt3wwiie";

/** Checks that the view fits a phone's width, and saves a picture of it if LUMEN_SCREENSHOTS names a directory. */
async function checkLayout(page: Page, name: string): Promise<void> {
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${name} is wider than the screen`);
  const directory = process.env.LUMEN_SCREENSHOTS;
  if (directory) {
    mkdirSync(directory, { recursive: true });
    writeFileSync(join(directory, `${isFirefox ? "firefox" : "chromium"}-${name}.png`), await page.screenshot());
  }
}

async function enterText(page: Page, text: string): Promise<void> {
  await page.$eval("input", (input, value) => Object.assign(input, { value }).focus(), text);
  await page.keyboard.press("Enter");
}

function waitForImage(page: Page): Promise<string> {
  return waitUntil("the image is decoded", () => page.$eval("img", (image) => (image.naturalWidth > 0 ? image.src : "")));
}

describe("views", () => {
  const fixture = new Fixture();
  const { network } = fixture;
  let cid = "";
  const openPath = (path: string) => fixture.openPage(`#/lumen/${cid}/${path}`);

  before(async () => {
    await network.putTree({ "notes.txt": "first edition" }, "--name", "atlas");
    const root = network.writeTree({
      "notes.txt": "second edition: äöü",
      [`maps/${MARKUP_NAME}`]: "<b>plain</b>",
      "latin.txt": Buffer.from("caf\xe9", "latin1"),
      "long.log.txt": "line\n".repeat(1 << 19),
      "empty.txt": "",
      "page.html": SCRIPTED_HTML,
      "drawing.svg": SCRIPTED_SVG,
      "paper.pdf": PDF,
      "film.webm": createVideo(network.directory),
      ...Object.fromEntries(Array.from({ length: ENTRY_COUNT }, (_, index) => [`many/${String(index).padStart(4, "0")}`, ""])),
    });
    symlinkSync("notes.txt", join(root, "link.txt"));
    writeFileSync(Buffer.from(`${root}/maps/\xff.txt`, "latin1"), "name is not UTF-8");
    ({ cid } = await network.run<{ cid: string }>(
      "put",
      root,
      "--name",
      "atlas",
      "--meta",
      "title=<i>An atlas</i>",
      "--meta",
      "creator=A. Mercator",
    ));
  });

  test("the files are small", async () => {
    const { files } = await network.run<{ files: { size: number }[] }>("web", "--output", join(network.directory, "copy"));
    const totalSize = files.reduce((sum, file) => sum + file.size, 0);
    // Brotli, which would take a minute here, gives 71% of that: 3.5 MB.
    assert.ok(totalSize <= 4_900_000, `the client has ${totalSize} bytes`);
  });

  test("the catalog leads to a file, and names stay text", async () => {
    const page = await fixture.openPage("");
    await waitForText(page, "library/atlas · edition 2");
    await checkLayout(page, "catalog");
    await activateControl(page, "<i>An atlas</i>");
    await waitForText(page, "11 entries.");
    await checkLayout(page, "directory");
    await activateControl(page, "maps/");
    await activateControl(page, MARKUP_NAME);
    await waitForText(page, "<b>plain</b>");
    await checkLayout(page, "text");
    await activateControl(page, "Save");
    assert.equal(await hashDownload(fixture.downloadDirectory, ""), hashData("<b>plain</b>"));
    await waitForText(page, "Verified all 12 B");
    await checkLayout(page, "saved");
    await activateControl(page, "maps");
    await activateControl(page, "\ufffd.txt");
    await waitForText(page, "name is not UTF-8");
    await activateControl(page, "Lumen");
    await page.type("input[type=search]", "nothing\n");
    await waitForText(page, "No entries.");
  });

  test("the form reads CIDs, names, editions and links", async () => {
    const page = await fixture.openPage("");
    for (const [text, expected] of [
      ["library/atlas@1/notes.txt", "first edition"],
      [` ${cid}/link.txt `, "second edition: äöü"],
      ["https://gateway.example/lumen/library/atlas/latin.txt?download", "café"],
      [`${CLIENT_URL}#/lumen/${cid}/long.log.txt`, "This is the first 1.0 MiB"],
      [`${cid}/empty.txt`, "0 B · text/plain"],
      ["100%", "This is not a CID, a name or a link."],
      [`${cid}/absent`, "There is no file or directory at this path."],
      ["library/absent", "The archive does not have this content."],
      [cid, "11 entries."],
      [ABSENT_CID, "The archive does not have this content."],
    ] as const) {
      await enterText(page, text);
      await waitForText(page, expected);
    }
    await checkLayout(page, "not-found");
  });

  test("a large directory loads as it is scrolled", async () => {
    const page = await openPath("many");
    await waitForText(page, "The first 500 entries.");
    await waitUntil("the list is complete", async () => {
      await page.$eval("footer", (footer) => footer.scrollIntoView());
      return (await getText(page, "main p.note")) === "2,000 entries.";
    });
    assert.equal(await page.$$eval("td a", (links) => new Set(links.map((link) => link.href)).size), ENTRY_COUNT);
  });

  test("a file without a name gets the type of its first bytes", async () => {
    const page = await fixture.openPage(`#${(await network.putFile(PNG)).cid}`);
    await waitForImage(page);
    assert.match(await getText(page, "h1"), /\.png$/);
  });

  test("a file with the longest name is saved", async () => {
    const name = `${"図".repeat(83)}.1.txt`;
    const page = await fixture.openPage(`#${(await network.putTree({ [name]: "255 bytes" })).cid}/${name}`);
    await activateControl(page, "Save");
    assert.equal(await hashDownload(fixture.downloadDirectory, "図"), hashData("255 bytes"));
    assert.match(await page.$eval("aside a", (link) => link.download), /^図+.*\.txt$/);
  });

  test("a PDF is painted", async () => {
    const page = await openPath("paper.pdf");
    const isGreen = async (picture: string) => {
      const bytes = Uint8Array.from(atob(picture), (character) => character.charCodeAt(0));
      const context = new OffscreenCanvas(360, 640).getContext("2d");
      context?.drawImage(await createImageBitmap(new Blob([bytes])), 0, 0);
      return new Uint32Array(context?.getImageData(0, 0, 360, 640).data.buffer ?? new ArrayBuffer(0)).includes(0xff009900);
    };
    await waitUntil("the PDF's green page is visible", async () => page.evaluate(isGreen, await page.screenshot({ encoding: "base64" })));
    await checkLayout(page, "pdf");
  });

  test("a video plays and seeks", async () => {
    const page = await openPath("film.webm");
    const duration = await waitUntil("the video has a duration", () => page.$eval("video", (video) => video.duration));
    assert.equal(Math.round(duration), VIDEO_SECONDS);
    for (const seconds of [90, 20, 55]) {
      const [time, gray] = await page
        .$eval(
          "video",
          async (video, start) => {
            video.muted = true;
            video.currentTime = start;
            await video.play();
            while (video.seeking || video.currentTime < start + 0.5) {
              await new Promise((resolve) => video.addEventListener("timeupdate", resolve, { once: true }));
            }
            video.pause();
            const context = new OffscreenCanvas(1, 1).getContext("2d");
            context?.drawImage(video, 0, 0);
            return [video.currentTime, context?.getImageData(0, 0, 1, 1).data[1] ?? 0] as const;
          },
          seconds,
        )
        .catch(async (cause) => {
          throw new Error(await page.$eval("main", (main) => main.textContent), { cause });
        });
      const frameTime = (gray * 219) / 255 / 2;
      assert.ok(Math.abs(frameTime - time) < 5, `at ${time} s, the player shows the frame of ${frameTime} s`);
    }
    await checkLayout(page, "video");
  });

  test("archived scripts never run", async () => {
    const page = await openPath("page.html");
    await waitForText(page, SCRIPTED_HTML);
    await checkLayout(page, "html");
    await enterText(page, `${cid}/drawing.svg`);
    const imageUrl = await waitForImage(page);
    await checkLayout(page, "image");
    for (const url of [imageUrl, imageUrl.replace("image%2Fsvg%2Bxml", "text%2Fhtml")]) {
      const tab = await fixture.openPage(url);
      await waitUntil("the content's URL leads to the client", () => tab.evaluate(() => document.querySelector("main img") !== null));
      await page.evaluate((source) => document.body.append(Object.assign(document.createElement("iframe"), { src: source })), url);
    }
    const hasLoadedAll = () => [...document.querySelectorAll("iframe")].every((frame) => frame.contentDocument?.URL !== "about:blank");
    await waitUntil("the frames have loaded or failed", () => page.evaluate(hasLoadedAll));
    assert.ok(await page.$$eval("iframe", (frames) => frames.every((frame) => !frame.contentDocument?.querySelector("circle"))));
    assert.equal(await page.evaluate(() => localStorage.getItem("ran")), null);
  });

  test("a browser without WebRTC is told so", async () => {
    const page = await fixture.openPage("", () => Reflect.deleteProperty(window, "RTCPeerConnection"));
    await waitForText(page, "This browser has no usable WebRTC.");
    await checkLayout(page, "no-webrtc");
  });

  test("a client that cannot start says why", async () => {
    const directory = join(fixture.siteDirectory, "damaged");
    await network.run("web", "--output", directory);
    await waitForText(await fixture.openPage(`file://${directory}/index.html`), "This page does not work as a local file.");
    writeFileSync(join(directory, "network.txt"), "id = 1");
    const page = await fixture.openPage("/damaged/");
    await waitForText(page, "The client could not be loaded.");
    assert.match(await page.$eval("details", (details) => details.textContent), /network file/);
  });

  test("without a secure context, a file is saved and an image says what to do", async () => {
    const page = await fixture.openPage(`${CLIENT_URL.replace("localhost", READER_ADDRESS)}#library/atlas/drawing.svg`);
    await waitForText(page, "Open it with https://");
    await activateControl(page, "Save");
    assert.equal(await hashDownload(fixture.downloadDirectory, "drawing.svg"), hashData(SCRIPTED_SVG));
    await checkLayout(page, "insecure");
  });

  test("a gateway serves the client", async (context) => {
    const gateway = network.spawn("gateway", "--listen", "127.0.0.1:8080");
    context.after(() => gateway.kill());
    const url = `http://localhost:8080/lumen/${cid}/maps/`;
    await waitUntil("the gateway answers", async () => (await fetch(url.replace("localhost", "127.0.0.1"))).text());
    const page = await fixture.openPage(url);
    await activateControl(page, "Read straight from the volunteers");
    await waitForText(page, "2 entries.");
    await enterText(page, `${cid}/drawing.svg`);
    await waitForImage(page);
  });
});
