import type { Item } from "../protocol.js";
import { createButton, createElement, formatSize } from "./dom.js";
import { ClientError } from "./failure.js";
import type { View } from "./view.js";

const MAX_TEXT_SIZE = 1 << 20;
const TEXT_TYPE = /^text\/|^application\/(json|.+\+(json|xml))$/;
/** That of HTML or XML. */
const ENCODING_DECLARATION = /(?:charset|encoding)\s*=\s*["']?([\w-]+)/i;

function createNote(text: string): HTMLElement {
  return createElement("p", { className: "note" }, text);
}

/** Tries a byte order mark, UTF-8 and the file's own declaration, and assumes Western text otherwise. */
function decodeText(bytes: Uint8Array, isPartial: boolean): string {
  const fallbackText = new TextDecoder("windows-1252").decode(bytes);
  const markedEncoding = { "\xff\xfe": "utf-16le", "\xfe\xff": "utf-16be" }[fallbackText.slice(0, 2)];
  const declaredEncoding = ENCODING_DECLARATION.exec(fallbackText.slice(0, 1024))?.[1];
  for (const encoding of [markedEncoding ?? "utf-8", declaredEncoding]) {
    try {
      return new TextDecoder(encoding, { fatal: true }).decode(bytes, { stream: isPartial });
    } catch {
      // The encoding is unknown, or not that of the bytes.
    }
  }
  return fallbackText;
}

async function renderText(view: View, file: Item): Promise<void> {
  const answer = await view.client.request(
    { method: "read", text: file.permanentLink, range: `bytes=0-${MAX_TEXT_SIZE - 1}` },
    view.signal,
  );
  const bytes = new Uint8Array((await answer.read("content")).length);
  for (let offset = 0; offset < bytes.length;) {
    const data = await answer.read("data");
    bytes.set(data, offset);
    offset += data.length;
  }
  const isPartial = bytes.length < file.size;
  if (file.mediaType.includes("html")) {
    view.container.append(createNote("This is the page's source: archived pages never run here. A gateway opens them as websites."));
  }
  if (isPartial) {
    view.container.append(createNote(`This is the first ${formatSize(bytes.length)}. Save the file to read all of it.`));
  }
  view.container.append(createElement("pre", { dir: "auto" }, decodeText(bytes, isPartial)));
}

function createViewer({ mediaType, name }: Item): HTMLImageElement | HTMLMediaElement | HTMLIFrameElement | undefined {
  if (mediaType.startsWith("image/")) {
    return createElement("img", { alt: name }); // The scripts of an SVG image do not run.
  }
  if (mediaType.startsWith("video/") || mediaType === "application/ogg") {
    return createElement("video", { controls: true, playsInline: true, preload: "metadata" });
  }
  if (mediaType.startsWith("audio/")) {
    return createElement("audio", { controls: true, preload: "metadata" });
  }
  if (mediaType === "application/pdf" && navigator.pdfViewerEnabled) {
    return createElement("iframe", { title: name });
  }
  return undefined;
}

export async function renderFile(view: View, file: Item): Promise<void> {
  const saveButton = createButton("Save", () => void view.saves.saveFile(file));
  const description = createElement("span", {}, `${formatSize(file.size)} · ${file.mediaType}`);
  view.container.append(createElement("div", { className: "toolbar" }, description, saveButton));
  if (TEXT_TYPE.test(file.mediaType)) {
    return renderText(view, file);
  }
  const viewer = createViewer(file);
  if (!viewer) {
    view.container.append(createNote("This browser has no viewer for this type. Save the file to open it."));
    return;
  }
  viewer.setAttribute("controlslist", "nodownload"); // A player's own download would bypass the service worker.
  let hasFailed = false;
  const onError = (error: unknown) => {
    if (!hasFailed) {
      hasFailed = true;
      viewer.remove(); // A part of an image or a document must not pass for all of it.
      view.showError(error);
    }
  };
  viewer.onerror = () =>
    onError(
      new ClientError({
        cause: "This browser cannot decode the file.",
        nextStep: "Save it, and open it with another program.",
        detail: (viewer instanceof HTMLMediaElement && viewer.error?.message) || "",
      }),
    );
  const readRange = (range: string) => {
    const content = view.client.readContent(file.permanentLink, { range, signal: view.signal, onError });
    content.catch(onError);
    return content;
  };
  viewer.src = await view.urls.createUrl(file, readRange, view.signal);
  view.container.append(viewer);
}
