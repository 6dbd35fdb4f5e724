// The page's side of the worker that runs the Go client.

import type { Bytes, ClientRequest, Content, Message, PageToClient, WorkerToPage } from "../protocol.js";
import { createWebRtcError, Dialer } from "./dialer.js";
import { ClientError } from "./failure.js";

/** The messages of one request. The worker produces them only as fast as they are read. */
export class Answer {
  readonly #reader: ReadableStreamDefaultReader<Message>;
  readonly #signal: AbortSignal;
  readonly cancel = (): void => {
    this.#signal.removeEventListener("abort", this.cancel);
    void this.#reader.cancel();
  };

  constructor(messages: ReadableStream<Message>, signal: AbortSignal) {
    this.#reader = messages.getReader();
    this.#signal = signal;
    signal.addEventListener("abort", this.cancel);
  }

  /** Returns undefined only at the end of a complete answer. */
  async readOptional<Field extends keyof Message>(field: Field): Promise<Message[Field] | undefined> {
    const { value: message } = await this.#reader.read();
    this.#signal.throwIfAborted();
    if (!message || message.failure) {
      this.cancel();
    }
    if (message?.failure) {
      throw new ClientError(message.failure);
    }
    return message?.[field];
  }

  async read<Field extends keyof Message>(field: Field): Promise<NonNullable<Message[Field]>> {
    const value = await this.readOptional(field);
    if (!value) {
      throw new Error(`the answer has no ${field}`);
    }
    return value;
  }
}

export interface OpenContent extends Content {
  body: ReadableStream<Bytes>;
}

export interface ReadOptions {
  range?: string;
  signal: AbortSignal;
  onProgress?(length: number): void;
  /** Runs before the body fails. */
  onError(error: unknown): void;
}

/** Returns once the Go client runs. A later crash aborts crash. */
async function startWorkers(crash: AbortController, onStatus: (openCount: number) => void): Promise<Worker> {
  if (location.protocol === "file:") {
    throw new ClientError({ cause: "This page does not work as a local file.", nextStep: "Serve its directory with any web server." });
  }
  const worker = new Worker(`worker.js?${BUILD_ID}`);
  const channelWorker = new Worker(`channel-worker.js?${BUILD_ID}`);
  const { port1, port2 } = new MessageChannel();
  worker.postMessage({ kind: "port", port: port1 }, [port1]);
  channelWorker.postMessage({ kind: "port", port: port2 }, [port2]);
  const dialer = Dialer.create((message, transfer) => channelWorker.postMessage(message, transfer));
  const started = new Promise<void>((resolve, reject) => {
    crash.signal.onabort = () => {
      worker.terminate();
      channelWorker.terminate();
      reject(crash.signal.reason);
    };
    worker.onerror = channelWorker.onerror = ({ message }) => crash.abort(new Error(message ?? "a worker could not be loaded"));
    worker.onmessage = channelWorker.onmessage = async ({ data: message }: MessageEvent<WorkerToPage>) => {
      switch (message.kind) {
        case "ready":
          return message.hasDataChannels ? resolve() : reject(createWebRtcError("Workers have no RTCDataChannel."));
        case "crash":
          return crash.abort(new ClientError(message.failure));
        case "status":
          return onStatus(message.openCount);
        case "dial":
          return (await dialer).dial(message.id, message.answer);
        case "close":
          return (await dialer).close(message.id);
      }
    };
  });
  await Promise.all([dialer, started]);
  return worker;
}

export class Client {
  /** Aborts every request when the worker stops. */
  readonly #crash = new AbortController();
  readonly #worker: Promise<Worker>;

  constructor(onStatus: (openCount: number) => void) {
    this.#worker = startWorkers(this.#crash, onStatus);
    this.#worker.catch((error: unknown) => this.#crash.abort(error));
  }

  async request(request: ClientRequest, callerSignal: AbortSignal): Promise<Answer> {
    const worker = await this.#worker;
    const signal = AbortSignal.any([callerSignal, this.#crash.signal]);
    signal.throwIfAborted();
    const { readable, writable } = new TransformStream<Message, Message>();
    worker.postMessage({ kind: "request", request, output: writable } satisfies PageToClient, [writable]);
    return new Answer(readable, signal);
  }

  /** Returns once the first byte has arrived, so that a read that cannot start never becomes a response. */
  async readContent(link: string, options: ReadOptions): Promise<OpenContent> {
    const answer = await this.request({ method: "read", text: link, range: options.range ?? "" }, options.signal);
    const content = await answer.read("content");
    let firstData = await answer.readOptional("data");
    let isCanceled = false;
    const source: UnderlyingDefaultSource<Bytes> = {
      async pull(controller) {
        try {
          const data = firstData ?? (await answer.readOptional("data"));
          firstData = undefined;
          if (data && !isCanceled) {
            options.onProgress?.(data.length);
            controller.enqueue(data);
          } else if (!isCanceled) {
            controller.close();
          }
        } catch (error) {
          options.onError(error);
          controller.error(new Error(String(error)));
        }
      },
      cancel() {
        isCanceled = true;
        answer.cancel();
      },
    };
    return { ...content, body: new ReadableStream(source, { highWaterMark: 0 }) };
  }
}
