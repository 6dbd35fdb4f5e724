import { setTimeout as sleep } from "node:timers/promises";

export const TIMEOUT = 60_000;
const POLL_INTERVAL = 50;

/** Returns the first truthy result of getValue. An exception counts as a falsy result. */
export async function waitUntil<Value>(description: string, getValue: () => Value | Promise<Value>): Promise<NonNullable<Value>> {
  let cause: unknown;
  for (const deadline = Date.now() + TIMEOUT; Date.now() < deadline; await sleep(POLL_INTERVAL)) {
    try {
      const value = await getValue();
      if (value) {
        return value;
      }
    } catch (error) {
      cause = error;
    }
  }
  throw new Error(`timeout after ${TIMEOUT} ms: ${description}`, { cause });
}
