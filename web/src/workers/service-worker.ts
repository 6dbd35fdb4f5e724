// Gives verified content a URL, for players and viewers. A service worker has no WebRTC, so it
// only pipes what a page reads. It keeps no state, because the browser ends it whenever it is idle.

import { CONTENT_PREFIX, type ContentReply, type ContentRequest } from "../protocol.js";

declare const self: ServiceWorkerGlobalScope;

/** The only types that are served inline, by the element that asks. None can run a script on this origin. */
const INLINE_TYPES: Partial<Record<string, RegExp>> = {
  image: /^image\/[\w.+-]+$/,
  audio: /^(audio\/[\w.+-]+|application\/ogg)$/,
  video: /^(video\/[\w.+-]+|application\/ogg)$/,
  iframe: /^application\/pdf$/,
};

function requestContent(page: Client, request: ContentRequest): Promise<ContentReply> {
  const { port1, port2 } = new MessageChannel();
  page.postMessage(request, [port2]);
  return new Promise((resolve) => {
    port1.onmessage = ({ data }: MessageEvent<ContentReply>) => resolve(data);
  });
}

async function serveContent(request: Request, pageId: string): Promise<Response> {
  const { destination, headers: requestHeaders, url } = request;
  const parameters = new URL(url).searchParams;
  const link = parameters.get("link") ?? "";
  const type = parameters.get("type") ?? "";
  if (destination === "document") {
    return Response.redirect(`${self.registration.scope}#${link}`);
  }
  const page = await self.clients.get(pageId);
  if (!page || !INLINE_TYPES[destination]?.test(type)) {
    return Response.error();
  }
  const reply = await requestContent(page, { link, range: requestHeaders.get("Range") ?? "" });
  if (!reply) {
    return Response.error();
  }
  const headers = new Headers({
    "Content-Type": type,
    "Content-Length": String(reply.length),
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
  });
  if (reply.contentRange) {
    // A PDF viewer must not learn of ranges, since its requests bypass service workers.
    headers.set("Accept-Ranges", "bytes");
    headers.set("Content-Range", reply.contentRange);
  }
  return new Response(reply.body, { status: reply.contentRange ? 206 : 200, headers });
}

self.addEventListener("install", () => void self.skipWaiting());

// The answer is the page's ID. Each message also extends the worker's life.
self.addEventListener("message", (event) => {
  const [port] = event.ports;
  const page = event.source;
  if (port && page instanceof Client) {
    // A page is not controlled at the first visit, or after a forced reload.
    event.waitUntil(self.clients.claim().then(() => port.postMessage(page.id)));
  }
});

self.addEventListener("fetch", (event) => {
  const prefix = `${self.registration.scope}${CONTENT_PREFIX}/`;
  if (event.request.url.startsWith(prefix)) {
    const [pageId = ""] = event.request.url.slice(prefix.length).split("/");
    event.respondWith(serveContent(event.request, pageId));
  }
});
