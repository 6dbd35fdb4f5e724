// The page. Its URL's fragment is a link to an item, or a search, so any web server can host it under any path.

import type { Item } from "../protocol.js";
import { renderCatalog, SEARCH_PREFIX } from "./catalog-view.js";
import { Client } from "./client.js";
import { ContentUrls } from "./content-urls.js";
import { renderDirectory } from "./directory-view.js";
import { createElement, createLink, findElement } from "./dom.js";
import { renderFailure } from "./failure.js";
import { renderFile } from "./file-view.js";
import { Saves } from "./saves.js";
import type { View } from "./view.js";

/** Precedes what the reader has entered, until it is resolved to a link. */
const TEXT_PREFIX = "?open=";

const main = findElement("main");
const input = findElement("input");
const connectionStatus = findElement("footer").appendChild(createElement("span", {}, "Not connected yet."));
const client = new Client((openCount) => {
  connectionStatus.textContent = `Connected to ${openCount} ${openCount === 1 ? "node" : "nodes"}.`;
});
const urls = new ContentUrls();
const saves = new Saves(client, findElement("aside"));
let navigation = new AbortController();

function renderHeading({ parents, name, entry, permanentLink }: Item): HTMLElement[] {
  const breadcrumbs = createElement("nav", { ariaLabel: "Breadcrumbs" }, ...parents.flatMap((parent) => [createLink(parent), " / "]));
  const heading = createElement("h1", { dir: "auto" }, name);
  if (!entry) {
    return [breadcrumbs, heading];
  }
  const edition = `Edition ${entry.edition}${entry.revoked ? ", signed with a revoked key" : ""} · `;
  const permalink = createLink({ name: "Permanent link", link: permanentLink });
  const metadata = Object.entries(parents.length === 0 ? (entry.metadata ?? {}) : {});
  const terms = metadata.flatMap(([key, value]) => [createElement("dt", {}, key), createElement("dd", { dir: "auto" }, value)]);
  return [breadcrumbs, heading, createElement("p", { className: "note" }, edition, permalink), createElement("dl", {}, ...terms)];
}

async function renderItem(view: View, text: string): Promise<void> {
  const item = await (await client.request({ method: "open", text }, view.signal)).read("item");
  history.replaceState(null, "", `#${item.link}`);
  if (input.value === text) {
    input.value = "";
  }
  document.title = `${item.name} · Lumen`;
  view.container.append(...renderHeading(item));
  await (item.isDirectory ? renderDirectory(view, item) : renderFile(view, item));
}

async function renderLocation(): Promise<void> {
  navigation.abort();
  navigation = new AbortController();
  const { signal } = navigation;
  const container = createElement("div", {});
  const loading = createElement("p", { className: "loading", role: "status" }, "Loading…");
  const showError = (error: unknown) => container.append(renderFailure(error, navigate));
  const view: View = { client, urls, saves, signal, container, showError };
  main.replaceChildren(container, loading);
  document.title = "Lumen";
  const fragment = location.hash.slice(1);
  const parameters = new URLSearchParams(fragment);
  try {
    if (["", "/"].includes(fragment) || fragment.startsWith(SEARCH_PREFIX)) {
      await renderCatalog(view, parameters.get("q") ?? "");
    } else {
      await renderItem(view, fragment.startsWith(TEXT_PREFIX) ? (parameters.get("open") ?? "") : fragment);
    }
  } catch (error) {
    showError(error);
  }
  loading.remove();
}

function navigate(): void {
  // The element with the focus is about to be removed.
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
  void renderLocation();
}

findElement("form").onsubmit = (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${TEXT_PREFIX}${encodeURIComponent(input.value)}`);
  navigate();
};
addEventListener("hashchange", navigate);
void renderLocation();
