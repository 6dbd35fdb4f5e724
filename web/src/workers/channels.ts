// The data channels of the carriers. internal/browser/wasm/dialer.go is the other side.

import { type Bytes, getSharedTime } from "../protocol.js";

/** A call into Go costs as much as several datagrams, so those of this many milliseconds share one. */
const BATCH_DELAY = 2;
const BATCH_CAPACITY = 256 << 10;
/** A record is the carrier's ID (uint32), the arrival time in milliseconds (float64), the length (uint16) and the datagram. */
const RECORD_HEADER_SIZE = 14;
const MAX_DATAGRAM_SIZE = 1472;
/** Like a full socket buffer, a longer queue drops datagrams. */
const MAX_BUFFERED_AMOUNT = 64 << 10;

export interface ChannelListener {
  onOpen(id: number): void;
  onClose(id: number, reason: string): void;
  onBatch(batch: Bytes): void;
}

export class Channels {
  readonly #listener: ChannelListener;
  readonly #channels = new Map<number, RTCDataChannel | undefined>();
  readonly #batch = new Uint8Array(BATCH_CAPACITY);
  readonly #view = new DataView(this.#batch.buffer);
  #batchLength = 0;

  constructor(listener: ChannelListener) {
    this.#listener = listener;
  }

  /** Marks a dial as in progress, until remove. */
  reserve(id: number): void {
    this.#channels.set(id, undefined);
  }

  add(id: number, channel: RTCDataChannel): void {
    if (!this.#channels.has(id)) {
      channel.close();
      return;
    }
    this.#channels.set(id, channel);
    channel.binaryType = "arraybuffer";
    channel.onopen = () => this.#listener.onOpen(id);
    channel.onclose = () => this.#listener.onClose(id, "the data channel has closed");
    channel.onmessage = ({ data }: MessageEvent<unknown>) => {
      if (data instanceof ArrayBuffer && data.byteLength <= MAX_DATAGRAM_SIZE) {
        this.#append(id, new Uint8Array(data));
      }
    };
  }

  remove(id: number): void {
    const channel = this.#channels.get(id);
    this.#channels.delete(id);
    if (channel) {
      // A channel with listeners is not collected.
      channel.onopen = channel.onclose = channel.onmessage = null;
      channel.close();
    }
  }

  countOpen(): number {
    return [...this.#channels.values()].filter((channel) => channel?.readyState === "open").length;
  }

  send(id: number, datagram: Bytes): void {
    const channel = this.#channels.get(id);
    if (channel?.readyState === "open" && channel.bufferedAmount < MAX_BUFFERED_AMOUNT) {
      channel.send(datagram);
    }
  }

  #append(id: number, datagram: Bytes): void {
    if (this.#batchLength + RECORD_HEADER_SIZE + datagram.length > BATCH_CAPACITY) {
      this.#flush();
    }
    const offset = this.#batchLength;
    if (offset === 0) {
      setTimeout(() => this.#flush(), BATCH_DELAY);
    }
    this.#view.setUint32(offset, id);
    this.#view.setFloat64(offset + 4, getSharedTime());
    this.#view.setUint16(offset + 12, datagram.length);
    this.#batch.set(datagram, offset + RECORD_HEADER_SIZE);
    this.#batchLength += RECORD_HEADER_SIZE + datagram.length;
  }

  #flush(): void {
    const batch = this.#batch.slice(0, this.#batchLength);
    this.#batchLength = 0;
    if (batch.length > 0) {
      this.#listener.onBatch(batch);
    }
  }
}
