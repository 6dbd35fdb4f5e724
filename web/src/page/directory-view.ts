import type { Entry, Item } from "../protocol.js";
import { createButton, createElement, createLink, formatSize } from "./dom.js";
import type { View } from "./view.js";

function renderRow(directory: Item, entry: Entry): HTMLElement {
  const name = entry.isDirectory ? `${entry.name}/` : entry.name;
  const isFile = !entry.isDirectory && !entry.target;
  return createElement(
    "tr",
    {},
    createElement(
      "td",
      {},
      createLink({ name, link: directory.link + entry.link }),
      entry.target && createElement("span", { className: "note" }, ` → ${entry.target}`),
    ),
    createElement("td", {}, isFile && formatSize(entry.size)),
  );
}

/** A directory can have millions of entries, so each batch waits until the reader reaches the end of the list. */
export async function renderDirectory(view: View, directory: Item): Promise<void> {
  const answer = await view.client.request({ method: "list", text: directory.permanentLink }, view.signal);
  const summary = createElement("p", { className: "note" });
  const footer = createElement("div", {}, summary);
  view.container.append(footer);
  let count = 0;

  async function appendBatch(entries: Entry[]): Promise<void> {
    // A table for each batch keeps the layout of a long list linear.
    footer.before(createElement("table", {}, ...entries.map((entry) => renderRow(directory, entry))));
    count += entries.length;
    summary.textContent = `The first ${count.toLocaleString("en")} entries. The list is incomplete.`;
    const nextEntries = await answer.readOptional("entries");
    if (!nextEntries) {
      summary.textContent = count === 1 ? "1 entry." : `${count.toLocaleString("en")} entries.`;
      return;
    }
    const showMore = () => {
      observer.disconnect();
      button.remove();
      appendBatch(nextEntries).catch(view.showError);
    };
    const button = createButton("Show more", showMore);
    const observer = new IntersectionObserver((changes) => changes.some((change) => change.isIntersecting) && showMore());
    footer.append(button);
    observer.observe(button);
  }

  await appendBatch(await answer.read("entries"));
}
