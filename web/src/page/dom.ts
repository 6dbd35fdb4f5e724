import type { Anchor } from "../protocol.js";

/** Strings become text nodes, and false or undefined are left out. */
export type Child = Node | string | false | undefined;

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: Partial<Omit<HTMLElementTagNameMap[Tag], "innerHTML" | "outerHTML">>,
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child !== false && child !== undefined));
  return element;
}

export function createButton(label: string, onclick: () => void): HTMLButtonElement {
  return createElement("button", { type: "button", onclick }, label);
}

export function createLink({ name, link }: Anchor): HTMLAnchorElement {
  return createElement("a", { href: `#${link}`, dir: "auto" }, name);
}

export function findElement<Tag extends keyof HTMLElementTagNameMap>(tag: Tag): HTMLElementTagNameMap[Tag] {
  const element = document.querySelector(tag);
  if (!element) {
    throw new Error(`index.html has no <${tag}>`);
  }
  return element;
}

export function formatSize(size: number): string {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(size, 1)) / 10), units.length - 1);
  const value = size / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)}\u00a0${units[exponent]}`;
}
