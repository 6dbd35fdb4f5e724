import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { brotliCompressSync, constants, gunzipSync } from "node:zlib";

const BUNDLE_URL = new URL("../../internal/webfiles/bundle/", import.meta.url);

test("the bundle is at most 3.5 MB of Brotli, and 4.8 MB as it is served", (context) => {
  const files = readdirSync(BUNDLE_URL).map((name) => [name, readFileSync(new URL(name, BUNDLE_URL))] as const);
  const servedSize = Buffer.concat(files.map(([, data]) => data)).length;
  const plain = Buffer.concat(files.map(([name, data]) => (name === "client.bin" ? gunzipSync(data) : data)));
  // Quality 11 gives a smaller result, but takes twice as long.
  const params = { [constants.BROTLI_PARAM_QUALITY]: 10, [constants.BROTLI_PARAM_LGWIN]: 24 };
  const brotliSize = brotliCompressSync(plain, { params }).length;
  context.diagnostic(`${servedSize} bytes are served; Brotli would give ${brotliSize}`);
  assert.ok(brotliSize <= 3_500_000 && servedSize <= 4_800_000);
});
