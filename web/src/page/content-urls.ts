// The page's side of the service worker.

import { CONTENT_PREFIX, type ContentReply, type ContentRequest, type Item } from "../protocol.js";
import type { OpenContent } from "./client.js";
import { ClientError } from "./failure.js";

/** Firefox ends a service worker 30 s after its last event, even during a response. */
const KEEPALIVE_INTERVAL = 5000;

export type ContentSource = (range: string) => Promise<OpenContent>;

/** Returns the ID by which the service worker finds this page. */
async function registerServiceWorker(): Promise<string> {
  if (!isSecureContext) {
    throw new ClientError({
      cause: "This page is not in a secure context, so it cannot show images, media or PDFs.",
      nextStep: "Open it with https:// or on localhost, or save the file.",
    });
  }
  try {
    const registration = await navigator.serviceWorker.register("service-worker.js");
    // The worker that is ready can be that of another client at a parent path.
    const worker = registration.active ?? registration.waiting ?? registration.installing;
    await new Promise<void>((resolve, reject) => {
      const checkState = () => {
        if (worker?.state === "activated") {
          resolve();
        } else if (!worker || worker.state === "redundant") {
          reject(new Error("the service worker could not be installed"));
        }
      };
      worker?.addEventListener("statechange", checkState);
      checkState();
    });
    return await new Promise((resolve) => {
      const requestPageId = () => {
        const { port1, port2 } = new MessageChannel();
        port1.onmessage = ({ data }: MessageEvent<string>) => {
          port1.close();
          resolve(data);
        };
        registration.active?.postMessage(null, [port2]);
      };
      requestPageId();
      setInterval(requestPageId, KEEPALIVE_INTERVAL); // A worker that is being replaced loses its messages.
    });
  } catch (error) {
    throw new ClientError({
      cause: "This browser refuses service workers, so the page cannot show images, media or PDFs.",
      nextStep: "Allow this site to store data, leave private browsing, or save the file.",
      detail: String(error),
    });
  }
}

/** The service worker gets only content that the page has given a URL. */
export class ContentUrls {
  readonly #pageId = registerServiceWorker();
  readonly #sources = new Map<string, ContentSource>();

  constructor() {
    this.#pageId.then(
      () => {
        navigator.serviceWorker.onmessage = (event) => void this.#answer(event);
      },
      () => undefined, // The first use of a URL reports it.
    );
  }

  /** The URL works until signal aborts. */
  async createUrl({ name, permanentLink: link, mediaType: type }: Item, source: ContentSource, signal: AbortSignal): Promise<string> {
    const pageId = await this.#pageId;
    signal.throwIfAborted();
    this.#sources.set(link, source);
    signal.addEventListener("abort", () => this.#sources.delete(link));
    return `${CONTENT_PREFIX}/${pageId}/${encodeURIComponent(name)}?${new URLSearchParams({ link, type })}`;
  }

  async #answer({ data: request, ports: [port] }: MessageEvent<ContentRequest>): Promise<void> {
    const source = this.#sources.get(request.link);
    const reply: ContentReply = (await source?.(request.range).catch(() => null)) ?? null; // The source shows its errors.
    port?.postMessage(reply, reply ? [reply.body] : []);
  }
}
