# F16: A call takes the denial of an older fetch

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** The gateway answered 404 to a request that began after `put` had exited 0.
- **Cause:** The request joined the cache segment of a request from before the upload.
- **Fix:** Segments are numbered. A call that gets a denial from a segment older than itself fetches again, for roots, manifests and streams alike. The gateway's name resolutions and the downloader's followers had such a rule already.
- **Cost:** A request that joins a lookup of an absent chunk waits for up to two lookups.
- **Test:** `TestCallIgnoresDenialThatBeganBeforeIt`.
- **Twin:** The catalog's cache of entries also shared a fetch in progress, whose denial made a saved entry count as undelivered. It now has the same rule (`TestQueryIgnoresDenialThatBeganBeforeIt`).
