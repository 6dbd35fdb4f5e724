import type { CatalogResult } from "../protocol.js";
import { createElement, createLink, formatSize } from "./dom.js";
import type { View } from "./view.js";

export const SEARCH_PREFIX = "?q=";

function renderRow({ entry, ...anchor }: CatalogResult["rows"][number]): HTMLElement {
  const title = entry.metadata?.title;
  const notes = [title && anchor.name, entry.name ? `edition ${entry.edition}` : entry.publisher, entry.revoked && "revoked key"];
  return createElement(
    "tr",
    {},
    createElement(
      "td",
      {},
      createLink({ ...anchor, name: title || anchor.name }),
      createElement("div", { className: "note" }, notes.filter(Boolean).join(" · ")),
    ),
    createElement("td", {}, formatSize(entry.size)),
  );
}

export async function renderCatalog(view: View, search: string): Promise<void> {
  const input = createElement("input", {
    type: "search",
    value: search,
    placeholder: "Publisher or name",
    ariaLabel: "Search the catalog",
  });
  const form = createElement("form", { role: "search" }, input, createElement("button", {}, "Search"));
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = SEARCH_PREFIX + encodeURIComponent(input.value.trim());
  };
  view.container.append(createElement("h1", {}, "Catalog"), form);

  const answer = await view.client.request({ method: "catalog", text: search }, view.signal);
  const { rows, isTruncated } = await answer.read("catalog");
  view.container.append(createElement("table", {}, ...rows.map(renderRow)));
  await answer.readOptional("failure");
  if (isTruncated) {
    form.after(createElement("p", {}, `These are only ${rows.length} of the entries. Narrow the search.`));
  } else if (rows.length === 0) {
    form.after(createElement("p", {}, "No entries."));
  }
}
