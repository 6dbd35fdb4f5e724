import type { Failure } from "../protocol.js";
import { createButton, createElement } from "./dom.js";

export class ClientError extends Error {
  readonly failure: Failure;

  constructor(failure: Failure) {
    super(failure.cause);
    this.failure = failure;
  }
}

export function describeError(error: unknown): Failure {
  if (error instanceof ClientError) {
    return error.failure;
  }
  return { cause: "The page has failed.", nextStep: "Reload it, or use a current Chromium or Firefox.", detail: String(error) };
}

export function renderFailure(error: unknown, retry: () => void): HTMLElement {
  const { cause, nextStep, detail, isRetryable } = describeError(error);
  return createElement(
    "div",
    { className: "failure", role: "alert" },
    createElement("strong", {}, cause),
    createElement("p", {}, nextStep),
    isRetryable && createButton("Try again", retry),
    detail && createElement("details", {}, createElement("summary", {}, "Details"), createElement("code", {}, detail)),
  );
}
