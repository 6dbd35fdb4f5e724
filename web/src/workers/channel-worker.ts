// Receives datagrams on a thread of its own. In the client's worker, those that arrive while Go runs would get one
// arrival time, and look like a faster link.

import type { ChannelsToClient, ClientToChannels, PageToChannels, WorkerToPage } from "../protocol.js";
import { Channels } from "./channels.js";

declare const self: DedicatedWorkerGlobalScope;

let clientPort: MessagePort | undefined;
const postToPage = (message: WorkerToPage) => self.postMessage(message);
const postToClient = (message: ChannelsToClient, transfer: Transferable[] = []) => clientPort?.postMessage(message, transfer);
const postStatus = () => postToPage({ kind: "status", openCount: channels.countOpen() });

const channels: Channels = new Channels({
  onOpen(id) {
    postToClient({ kind: "open", id });
    postStatus();
  },
  onClose: (id, reason) => postToClient({ kind: "close", id, reason }),
  onBatch: (batch) => postToClient({ kind: "batch", batch }, [batch.buffer]),
});

function handleClientMessage({ data: message }: MessageEvent<ClientToChannels>): void {
  if (message.kind === "send") {
    for (const [id, datagram] of message.datagrams) {
      channels.send(id, datagram);
    }
    return;
  }
  if (message.kind === "dial") {
    channels.reserve(message.id);
  } else {
    channels.remove(message.id);
    postStatus();
  }
  postToPage(message);
}

self.onmessage = ({ data: message }: MessageEvent<PageToChannels>) => {
  switch (message.kind) {
    case "port":
      clientPort = message.port;
      clientPort.onmessage = handleClientMessage;
      return;
    case "channel":
      return channels.add(message.id, message.channel);
    case "disconnect":
      return postToClient({ ...message, kind: "close" });
  }
};
