// The messages between the page, the client's worker, the worker of the data channels and the service worker.
// The types of requests and answers are those of internal/browser.

export interface ClientRequest {
  method: "open" | "list" | "read" | "catalog";
  text: string;
  range?: string;
}

export interface Anchor {
  name: string;
  link: string;
}

export interface CatalogEntry {
  name: string;
  publisher: string;
  edition: number;
  size: number;
  metadata?: Record<string, string>;
  revoked?: boolean;
}

export interface Item extends Anchor {
  permanentLink: string;
  parents: Anchor[];
  isDirectory: boolean;
  size: number;
  mediaType: string;
  entry?: CatalogEntry;
}

/** The link of an entry is relative to that of its directory. */
export interface Entry extends Anchor {
  isDirectory: boolean;
  size: number;
  target?: string;
}

export interface CatalogResult {
  rows: (Anchor & { entry: CatalogEntry })[];
  isTruncated: boolean;
}

export interface Content {
  length: number;
  contentRange: string;
}

export interface Failure {
  cause: string;
  nextStep: string;
  isRetryable?: boolean;
  detail?: string;
}

export type Bytes = Uint8Array<ArrayBuffer>;

/** A part of an answer. Exactly one field is set. */
export interface Message {
  item?: Item;
  entries?: Entry[];
  catalog?: CatalogResult;
  content?: Content;
  data?: Bytes;
  failure?: Failure;
}

/** The first message to either worker has its port to the other. */
export type PageToClient =
  { kind: "port"; port: MessagePort } | { kind: "request"; request: ClientRequest; output: WritableStream<Message> };

export type PageToChannels =
  | { kind: "port"; port: MessagePort }
  | { kind: "channel"; id: number; channel: RTCDataChannel }
  | { kind: "disconnect"; id: number; reason: string };

export type WorkerToPage =
  | { kind: "ready"; hasDataChannels: boolean }
  | { kind: "crash"; failure: Failure }
  | { kind: "dial"; id: number; answer: string }
  | { kind: "close"; id: number }
  | { kind: "status"; openCount: number };

export type ClientToChannels =
  | { kind: "dial"; id: number; answer: string }
  | { kind: "send"; datagrams: [id: number, datagram: Bytes][] }
  | { kind: "close"; id: number };

export type ChannelsToClient =
  { kind: "open"; id: number } | { kind: "close"; id: number; reason: string } | { kind: "batch"; batch: Bytes };

/** Returns milliseconds by a clock that all workers share. */
export function getSharedTime(): number {
  return performance.timeOrigin + performance.now();
}

/** The service worker answers URLs of the form CONTENT_PREFIX/PAGE_ID/FILE_NAME?link=&type=. */
export const CONTENT_PREFIX = "content";

export interface ContentRequest {
  link: string;
  range: string;
}

/** Null means that the read has failed. The page shows why. */
export type ContentReply = (Content & { body: ReadableStream<Bytes> }) | null;
