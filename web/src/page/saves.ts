// Saves a file in two steps: into a blob, which the browser keeps in a temporary file, and from there as a download.
// So a download exists only for a complete file. Firefox never ends a streamed download whose body fails.

import type { Item } from "../protocol.js";
import type { Client } from "./client.js";
import { createButton, createElement, formatSize } from "./dom.js";
import { ClientError, renderFailure } from "./failure.js";

const PROGRESS_INTERVAL = 250;
/** How long a dismissed blob stays, for a download that has yet to open it. */
const BLOB_RELEASE_DELAY = 60_000;
/** In bytes. Chromium appends a number and ".crdownload", and drops the download if the name then exceeds the file system's 255. */
const MAX_NAME_SIZE = 230;

/** Removes characters before the extension. */
function truncateName(name: string): string {
  const extension = /\.[^.]{1,16}$/.exec(name)?.[0] ?? "";
  const encoder = new TextEncoder();
  const stem = name.slice(0, name.length - extension.length);
  const { read } = encoder.encodeInto(stem, new Uint8Array(MAX_NAME_SIZE - encoder.encode(extension).length));
  return stem.slice(0, read) + extension;
}

export class Saves {
  readonly #client: Client;
  readonly #list: HTMLElement;
  #activeCount = 0;

  constructor(client: Client, list: HTMLElement) {
    this.#client = client;
    this.#list = list;
    addEventListener("beforeunload", (event) => {
      if (this.#activeCount > 0) {
        event.preventDefault();
      }
    });
  }

  async saveFile(file: Item): Promise<void> {
    const dismissal = new AbortController();
    const dismiss = () => {
      dismissal.abort();
      row.remove();
    };
    const button = createButton("Cancel", dismiss);
    const status = createElement("div", {});
    const row = createElement("div", { className: "save" }, createElement("bdi", {}, file.name), button, status);
    this.#list.append(row);
    this.#activeCount++;
    try {
      const url = URL.createObjectURL(await this.#readBlob(file, status, dismissal.signal));
      dismissal.signal.onabort = () => setTimeout(() => URL.revokeObjectURL(url), BLOB_RELEASE_DELAY);
      const link = createElement("a", { href: url, download: truncateName(file.name) }, "Save it again");
      const text = `Verified all ${formatSize(file.size)}, and passed the file to the browser's downloads. `;
      status.replaceChildren(createElement("span", { role: "status" }, text), link);
      link.click();
    } catch (error) {
      const retry = () => {
        dismiss();
        void this.saveFile(file);
      };
      status.replaceChildren("The file is not saved.", renderFailure(error, retry));
    }
    this.#activeCount--;
    button.textContent = "Dismiss";
  }

  /** Shows its progress in status. */
  async #readBlob(file: Item, status: HTMLElement, signal: AbortSignal): Promise<Blob> {
    const progress = createElement("progress", { max: Math.max(file.size, 1), value: 0, ariaLabel: `Saving ${file.name}` });
    const note = createElement("span", { className: "note" }, "Finding its holders…");
    status.append(progress, note);
    const startTime = performance.now();
    let size = 0;
    const timer = setInterval(() => {
      if (size > 0) {
        const rate = (1000 * size) / (performance.now() - startTime);
        progress.value = size;
        note.textContent = `${formatSize(size)} of ${formatSize(file.size)}, ${formatSize(rate)}/s. Keep this tab open.`;
      }
    }, PROGRESS_INTERVAL);
    let readError: unknown;
    try {
      const { body } = await this.#client.readContent(file.permanentLink, {
        signal,
        onProgress(length) {
          size += length;
        },
        onError(error) {
          readError = error;
        },
      });
      // With this type, a browser that opens the blob's URL runs nothing.
      const blob = await new Response(body, { headers: { "Content-Type": "application/octet-stream" } }).blob().catch(String);
      if (typeof blob === "string" || blob.size !== file.size) {
        const nextStep = "Free some disk space, leave private browsing, or use a gateway or the lumen command.";
        throw readError ?? new ClientError({ cause: "The browser cannot store a file of this size.", nextStep, detail: String(blob) });
      }
      signal.throwIfAborted();
      return blob;
    } finally {
      clearInterval(timer);
    }
  }
}
