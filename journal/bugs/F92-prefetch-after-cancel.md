# F92: A canceled tar download keeps fetching

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** 48 MB arrived after the client had disconnected.
- **Cause:** Nothing canceled a tree's prefetch.
- **Fix:** It is canceled once nobody has extended its traversal for 5 s.
- **Cost:** A traversal that spends over 5 s on one file restarts its prefetch.
- **Test:** `TestPrefetchEndsAfterItsTraversal`.
