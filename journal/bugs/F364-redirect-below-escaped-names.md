# F364: fsspec omitted subdirectories below an escaped name

- **Found by** an independent tester (a model), on clients and connectors.
- **Symptom.** With yarl 1.25, `find` exited 0 without the subdirectories of `time=10%3A00`, and failed below a name with a space.
- **Cause.** fsspec requests a directory without its final slash. The redirect was relative to the parent, and that yarl unescapes the segments that it takes from the base URL.
- **Fix.** For the user agent aiohttp, the redirect repeats every segment from the first escaped one on, and stays relative.
- **Failed attempt.** Doing so for every client led browsers out of a proxy that publishes one name under its own path, as another tester showed.
- **Cost.** A proxy that publishes only a subtree below an escaped name, under another path, must rewrite that redirect for aiohttp.
- **Tests.** `TestDirectoryRedirectRepeatsEscapedSegments`. Debian's yarl, which `clienttest` uses, does not have the defect.
