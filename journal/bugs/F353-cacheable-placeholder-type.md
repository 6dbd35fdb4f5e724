# F353: a name's range with a placeholder content type was cacheable

- **Found by** an independent tester (a model), on clients and connectors.
- **Symptom.** It had `public, no-cache` instead of `no-store`. It was never released.
- **Cause.** The name's `Cache-Control` replaced the file's.
- **Fix.** The placeholder sets the value that takes precedence.
- **Cost.** None.
- **Tests.** `TestRangeOfANameWithAPlaceholderTypeIsNotCached`.
