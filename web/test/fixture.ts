import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import type { Browser, Page } from "puppeteer-core";
import { launchBrowser } from "./browser.js";
import { Network } from "./network.js";
import { serveDirectory } from "./static-server.js";

export const CLIENT_URL = "http://localhost:8000/a%20mirror/lumen/";

/** A network without a gateway, the client on a static web server, and a browser, for all tests of a file. */
export class Fixture {
  readonly network = new Network();
  readonly downloadDirectory = join(this.network.directory, "downloads");
  readonly siteDirectory = join(this.network.directory, "site");
  readonly #pages: Page[] = [];
  #browser?: Browser;

  constructor() {
    const server = serveDirectory(this.siteDirectory, 8000);
    before(async () => {
      await this.network.start();
      await this.network.run("web", "--output", join(this.siteDirectory, "a mirror", "lumen"));
      this.#browser = await launchBrowser(this.downloadDirectory);
    });
    afterEach(async () => {
      this.network.dropPackets();
      await Promise.all(this.#pages.splice(0).map((page) => page.isClosed() || page.close()));
    });
    after(async () => {
      await this.#browser?.close();
      (await server).close();
      await this.network.stop();
    });
  }

  get browser(): Browser {
    if (!this.#browser) {
      throw new Error("the browser has not started");
    }
    return this.#browser;
  }

  /** Opens url, which can be relative to the client's, at a phone's size. prepare runs before the page's scripts. */
  async openPage(url: string, prepare?: () => void): Promise<Page> {
    const page = await this.browser.newPage();
    this.#pages.push(page);
    page.on("pageerror", (error) => console.log(`page error: ${error}`));
    page.on("console", (message) => message.type() === "error" && console.log(`console: ${message.text()}`));
    await page.setViewport({ width: 360, height: 640 });
    if (prepare) {
      await page.evaluateOnNewDocument(prepare);
    }
    await page.goto(new URL(url, CLIENT_URL).href);
    return page;
  }
}
