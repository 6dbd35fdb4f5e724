# F245: a URL with `//` led to another file

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `CID//a%20b` gave 404, or the file named `a%20b` instead of `a b`.
- **Cause.** `http.ServeMux` of Go 1.26 escapes the cleaned path a second time in its redirect.
- **Fix.** The gateway redirects such a path itself.
- **Cost.** None.
- **Tests.** `TestRedundantSlashesLeadToTheSameFile`.
