# F241: a caching proxy hid resumptions from the gateway

- **Found by** an independent tester (a model), on the clients, and another on the operator's tools.
- **Symptom.** Behind nginx with `proxy_cache`, rclone exited 0 with a corrupt file of a name after one broken connection, and `wget -c` joined two editions.
- **Cause.** nginx removes `Range`, on which the refusals of F139 depend, and applies it only to a cacheable response. rclone appends the whole file as if it were the range.
- **Fix.** rclone's requests for a whole file of a name are redirected to the CID, to which the proxy applies the range. The manual has the directive that passes `Range` on. **Open** without that directive, after a new edition: the resumed request is then byte for byte that of a new download, which has to get the latest edition.
- **Cost.** One more request for each file that rclone copies from a name.
- **Tests.** `TestRcloneResumesANameBehindACachingProxy`. `TestWgetJoinsNoEditionsBehindACachingProxy` passes with the manual's directive, and expects a failure without it.
