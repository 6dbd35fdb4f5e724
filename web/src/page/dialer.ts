// Opens the WebRTC connections, which only a page can do, and hands their data channels to the worker.

import type { PageToChannels } from "../protocol.js";
import { ClientError } from "./failure.js";

const COLLECTION_TRIGGER_SIZE = 128 << 20;
const COLLECTION_DELAY = 20;
const MAX_CREATE_ATTEMPTS = 50;
const CHANNEL_OPTIONS: RTCDataChannelInit = { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 };

type PostToWorker = (message: PageToChannels, transfer: Transferable[]) => void;

export function createWebRtcError(detail: string): ClientError {
  const nextStep = "Allow WebRTC in its settings and extensions, update it, or use a gateway or the lumen command.";
  return new ClientError({ cause: "This browser has no usable WebRTC.", nextStep, detail });
}

export class Dialer {
  readonly #post: PostToWorker;
  readonly #configuration: RTCConfiguration;
  /** The value is undefined until the connection exists. */
  readonly #connections = new Map<number, RTCPeerConnection | undefined>();

  private constructor(post: PostToWorker, certificate: RTCCertificate) {
    this.#post = post;
    this.#configuration = { certificates: [certificate] };
  }

  static async create(post: PostToWorker): Promise<Dialer> {
    try {
      const algorithm: EcKeyGenParams = { name: "ECDSA", namedCurve: "P-256" };
      return new Dialer(post, await RTCPeerConnection.generateCertificate(algorithm));
    } catch (error) {
      throw createWebRtcError(String(error));
    }
  }

  async dial(id: number, answer: string): Promise<void> {
    const reportFailure = (reason: string) => this.#post({ kind: "disconnect", id, reason }, []);
    this.#connections.set(id, undefined);
    try {
      const connection = await this.#createConnection();
      if (!this.#connections.has(id)) {
        connection.close();
        return;
      }
      this.#connections.set(id, connection);
      connection.onconnectionstatechange = () => {
        if (connection.connectionState === "failed") {
          reportFailure("the WebRTC connection has failed");
        }
      };
      const channel = connection.createDataChannel("", CHANNEL_OPTIONS);
      this.#post({ kind: "channel", id, channel }, [channel]);
      await connection.setLocalDescription();
      await connection.setRemoteDescription({ type: "answer", sdp: answer });
    } catch (error) {
      reportFailure(String(error));
    }
  }

  close(id: number): void {
    this.#connections.get(id)?.close();
    this.#connections.delete(id);
  }

  /** Chromium refuses a 501st connection until it has collected the closed ones, which a large allocation prompts. */
  async #createConnection(): Promise<RTCPeerConnection> {
    for (let attempt = 1; ; attempt++) {
      try {
        return new RTCPeerConnection(this.#configuration);
      } catch (error) {
        if (attempt === MAX_CREATE_ATTEMPTS) {
          throw error;
        }
      }
      new ArrayBuffer(COLLECTION_TRIGGER_SIZE);
      await new Promise((resolve) => setTimeout(resolve, COLLECTION_DELAY));
    }
  }
}
