# F82: `--download-rate` missed most traffic

- **Found by** an independent tester (a model), on the network, and two others.
- **Symptom.** Relayed reads, small files, records, `check` and takedowns ran at 25 to 60 times the cap.
- **Cause.** Only request bodies and the downloader's ranges were paced, each with the whole cap.
- **Fix.** The transport charges every response and grant to one `DownloadCap`. The downloader, its probes, relays, surveys and the loops that copy records, marks and tables wait for its debt, outside their timeouts. A wait inside `Exchange` was rejected: it would have used up the caller's timeout, and `check` would have called healthy holders unreachable. A released peer cannot be asked to slow a response other than a `GET`, so one page or takedown set arrives as a burst, and is paid afterwards.
- **Cost.** With a cap, a read can wait for the debt of such a burst, and a capped relay answers busy. A catalog page waits at most 5 s, so by calculation full pages could exceed a low cap; a listing of 600 entries kept to 16 kB/s in 3 of 3 emulated runs. Without a cap, one atomic load for each fragment.
- **Tests.** `TestDownloadCapCoversEveryRequest`, `TestRelaysStayWithinTheirDownloadCap`.
- **Second fix.** A tester's reader took 1.5 MB of takedowns from second-release nodes in 0.2 s under a cap of 32 kB/s, and its next read waited 100 s. Both pull workers fetched the whole set. Under a cap, one now waits up to 5 s for the other, so a slow peer can delay a takedown by that much. `TestCappedReaderReceivesUnpagedTakedownsOnce` receives 1.6 MB, formerly 3.3 MB.
- **Open.** The burst remains, because the transport has no flow control for responses. A caller could page a second-release set by claiming IDs that it lacks, but each call would carry all IDs both ways, up to 180 kB, and one statement of up to 3 MiB cannot be split in any release. Dropping packets would break the send ratio. `TestUnpagedTakedownsArriveWithinTheDownloadCap`, with mocks of that release, is expected to fail.
