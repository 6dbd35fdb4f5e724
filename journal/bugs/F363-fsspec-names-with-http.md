# F363: fsspec omitted entries whose names start with `http`

- **Found by** an independent tester (a model), on clients and connectors.
- **Symptom.** The documented `find` exited 0 without `httpd.conf`, and without the subtree of a directory `http`.
- **Cause.** A listing's link was the bare name, and fsspec takes text that starts with `http` for an absolute URL.
- **Fix.** The link escapes that first letter.
- **Cost.** fsspec shows such a name as `%68ttpd.conf`, as it shows other escaped names, so the glob `http*` still does not match it. A prefix `./` would break the glob `*.conf` too.
- **Tests.** `TestFsspecFindsNamesThatStartWithHTTP`.
