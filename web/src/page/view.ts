import type { Client } from "./client.js";
import type { ContentUrls } from "./content-urls.js";
import type { Saves } from "./saves.js";

/** What every view needs. */
export interface View {
  client: Client;
  urls: ContentUrls;
  saves: Saves;
  /** Aborts when the reader leaves the view. */
  signal: AbortSignal;
  container: HTMLElement;
  /** Shows an error of work that goes on after the view has been rendered. */
  showError(error: unknown): void;
}
