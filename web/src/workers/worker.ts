// Runs the Go client. internal/browser/wasm is the other side.

import "wasm_exec";
import {
  type Bytes,
  type ChannelsToClient,
  type ClientRequest,
  type ClientToChannels,
  getSharedTime,
  type Message,
  type PageToClient,
  type WorkerToPage,
} from "../protocol.js";

declare const self: DedicatedWorkerGlobalScope;

/** The module has no usual extension, so that no web server adds a Content-Encoding. */
const MODULE_FILE = "client.bin";
const NETWORK_FILE = "network.txt";

interface GoClient {
  onOpen(id: number): void;
  onClose(id: number, reason: string): void;
  onBatch(batch: Bytes, now: number): void;
  /** Starts to answer a request in JSON, and returns a function that cancels it. */
  serve(request: string, output: GoOutput): () => void;
}

interface GoOutput {
  /** message is JSON or content. */
  write(message: string | Bytes, onWritten: () => void): void;
  close(): void;
}

function postToPage(message: WorkerToPage): void {
  self.postMessage(message);
}

async function fetchFile(url: string, cache: RequestCache): Promise<Response> {
  const response = await fetch(url, { cache });
  if (!response.ok) {
    throw new Error(`${url} has status ${response.status}`);
  }
  return response;
}

async function instantiateModule(go: Go): Promise<WebAssembly.Instance> {
  const { body } = await fetchFile(`${MODULE_FILE}?${BUILD_ID}`, "default");
  const headers = { "Content-Type": "application/wasm" };
  const module = new Response(body?.pipeThrough(new DecompressionStream("gzip")), { headers });
  return (await WebAssembly.instantiateStreaming(module, go.importObject)).instance;
}

function serveRequest(client: GoClient, request: ClientRequest, output: WritableStream<Message>): void {
  const writer = output.getWriter();
  // Go releases its callbacks when it closes the output. Every rejection means that the page has canceled the request.
  let isClosed = false;
  const cancelIfOpen = () => isClosed || cancel();
  const cancel: () => void = client.serve(JSON.stringify(request), {
    write(message, onWritten) {
      writer.write(typeof message === "string" ? JSON.parse(message) : { data: message }).then(() => isClosed || onWritten(), cancelIfOpen);
    },
    close() {
      isClosed = true;
      writer.close().catch(cancelIfOpen);
    },
  });
  writer.closed.catch(cancelIfOpen);
}

/** Returns the functions that the Go client calls to dial. */
function connectClient(client: GoClient, channelPort: MessagePort) {
  self.onmessage = ({ data: message }: MessageEvent<PageToClient>) => {
    if (message.kind === "request") {
      serveRequest(client, message.request, message.output);
    }
  };
  channelPort.onmessage = ({ data: message }: MessageEvent<ChannelsToClient>) => {
    switch (message.kind) {
      case "open":
        return client.onOpen(message.id);
      case "close":
        return client.onClose(message.id, message.reason);
      case "batch":
        return client.onBatch(message.batch, getSharedTime());
    }
  };
  const postToChannels = (message: ClientToChannels) => channelPort.postMessage(message);
  const datagrams: [number, Bytes][] = [];
  return {
    dial: (id: number, answer: string) => postToChannels({ kind: "dial", id, answer }),
    close: (id: number) => postToChannels({ kind: "close", id }),
    send(id: number, buffer: Bytes, length: number) {
      if (datagrams.length === 0) {
        queueMicrotask(() => postToChannels({ kind: "send", datagrams: datagrams.splice(0) }));
      }
      datagrams.push([id, buffer.slice(0, length)]);
    },
  };
}

function receiveChannelPort(): Promise<MessagePort> {
  return new Promise((resolve) => {
    self.onmessage = ({ data: message }: MessageEvent<PageToClient>) => message.kind === "port" && resolve(message.port);
  });
}

function reportCrash(cause: string, nextStep: string, detail: string): void {
  postToPage({ kind: "crash", failure: { cause, nextStep, detail } });
}

async function runClient(): Promise<void> {
  const go = new Go();
  const [channelPort, instance, network] = await Promise.all([
    receiveChannelPort(),
    instantiateModule(go),
    fetchFile(NETWORK_FILE, "no-cache").then((response) => response.text()),
  ]);
  let detail = "";
  const lumenHost = {
    network,
    connect: (client: GoClient) => connectClient(client, channelPort),
    reportReady: () => postToPage({ kind: "ready", hasDataChannels: "RTCDataChannel" in self }),
    reportError(text: string) {
      detail = text;
    },
  };
  Object.assign(self, { lumenHost });
  await go.run(instance);
  if (detail) {
    throw new Error(detail);
  }
  reportCrash("The client has stopped.", "Reload the page.", "The browser's console has the details.");
}

runClient().catch((error: unknown) =>
  reportCrash(
    "The client could not be loaded.",
    "Reload the page. If that fails too, allow WebAssembly, or tell this site's operator.",
    String(error),
  ),
);
