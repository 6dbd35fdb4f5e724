# The browser client

## Problem

A reader with only a browser had to trust a gateway, which carried every byte. With [carriers](../docs/networking.md#carriers), the Go client can run in the page.
What remained was its size, the way from verified bytes to a player or a file, and the limits of browsers. Figures are from Chromium 156 and Firefox 153.

## Size

| Module | gzip, MB | Brotli 11, MB |
|---|---|---|
| `node`, `files` and `link`, as they were | 6.6 | |
| Without UPnP and NAT-PMP, which link an HTTP client, TLS and XML | 5.3 | 3.7 |
| The same without any inlining | 4.7 | |
| The whole client, with inlining only in the packages that handle each byte | 5.2 | |
| The same without a storage node's services (`disk.IsAvailable`) | 4.5 | 3.3 at quality 10 |

- Running the gateway's handler in the page would have reused the most, but needs the HTTP server and templates. So the media types and ranges moved to `internal/media`.
  `http.DetectContentType` alone still costs 0.19 MB, through the initializers of `net/http`. A copy of its table would be a second implementation.
- The module is stored in gzip, and the worker decompresses it. `DecompressionStream` has Brotli in Firefox but not in Chromium, and a `Content-Encoding` would need
  a configured server. So readers fetch the gzip size. Brotli also takes 80 s to compress.

## Saving

1. **A streamed response of the service worker,** with `Content-Disposition`. It writes each byte once and has no size limit. In Chromium a failed body, a canceled save and a
   closed tab all removed the partial file. Firefox ignored the body's error: 100 s later the download was still in progress, beside an empty file with the final name.
   The page's "failed" and the browser's list then disagree, and others report that Firefox completes such a download when the worker ends.
2. **`new Response(stream).blob()`, then a link to the blob.** Chosen. Both browsers spool it to a temporary file, a download exists only for a complete file, and it needs
   no secure context. It costs a second copy on disk, and browsers limit the size of blobs.

A save of 1 GB had the right SHA-256 in both. The tab's private memory was about 200 MB idle, and moved between 340 and 670 MB during the save.

## Players and viewers

They need URLs, so a service worker pipes ranges from the page. It has no state: the URL has the page's ID.

- It serves a type only to the element that cannot run it (an image to `<img>`, a PDF to a frame), and redirects a top-level navigation to the page.
  A blob URL would have been simpler for images, but an SVG blob that is opened in a tab runs on the client's origin.
- A range without an end gets 8 MiB, so that a response that a player abandons costs little.
- Every read names the root's CID, so no player joins two editions.

## Chromium's 500 connections

Closed connections count until they are collected. The dialer allocates 128 MB when the constructor throws, and tries again. Without that allocation the test times out.
In a second experiment 475 connections stayed open and the client went through more than 50 of its own, so nothing retains them, although their channels move to the worker.

## Speed

`web/test/measure.ts` opens a link in a new browser: 100 MB from 120 nodes, at 200 Mbit/s, 100 ms and 3% loss. It includes the first dial, which the
figures in [carriers](carriers.md#the-reader-in-a-browser) do not.

| Variant | Chromium, Mbit/s | Its send ratio | Firefox, Mbit/s | Its send ratio |
|---|---|---|---|---|
| One worker | 100, 99, 102, 110 | 1.53, 1.51, 1.55, 1.51 | 104, 100, 102 | 1.53, 1.52, 1.51 |
| One worker, inlining everywhere | 106 | 1.52 | | |
| One worker, half the memory | 102 | 1.48 | | |
| **The data channels in a second worker** | 108, 109, 100, 107, 105 | 1.41, 1.48, 1.54, 1.36, 1.51 | 105, 117, 108, 122 | 1.38, 1.26, 1.26, 1.34 |
| That, and half the memory (not kept: no clear gain, and less read-ahead for slow holders) | 105, 102, 108, 99 | 1.39, 1.42, 1.29, 1.50 | 112, 104 | 1.38, 1.42 |

The second worker gives each datagram its own arrival time while Go is busy. At 50 Mbit/s it changed little: 37 Mbit/s in both browsers, against 38 in Chromium and 34 in Firefox.
The goals of 40 and 120 Mbit/s are missed, and Chromium still exceeds a send ratio of 1.5 in two runs of five. About 1.4 s pass before the first byte, and
the rest runs at about 40 and 130 Mbit/s. What Chromium's extra bytes are was not determined.

## Wrong guesses

- Probing the transfer of a data channel with `structuredClone` failed in Firefox, which does transfer it to a worker. The worker now checks that it has the class.
- Firefox reached no node on 127.0.0.1, even with `media.peerconnection.ice.loopback`, and Chromium none on a host with only a loopback interface. The error says so,
  and the tests use other addresses in a network namespace.
- A test expected an open page to refuse a cached file right after a takedown. A client learns of one at its next poll, as a gateway does.
