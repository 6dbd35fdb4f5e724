# K17: Latin-1 text was labeled UTF-8

- **Found by** the developers (models), and listed as a known issue.
- **Symptom.** Plain text whose first 16 KiB are ASCII got `charset=utf-8`, whatever followed.
- **Cause.** An ASCII head is valid UTF-8, and was taken for evidence.
- **Fix.** It counts only if it is the whole file. A `GET` of the whole file looks for other characters in its first MiB, and decides by those. Sending no charset without that search failed: browsers then garbled UTF-8.
- **Cost.** The status of such a file waits for up to 1 MiB. UTF-8 text with a longer ASCII start has no charset, and neither has a range or a `HEAD` after an ASCII head.
- **Tests.** `TestCharsetNeverOverridesTheFile`, `TestFirstCharacterOutsideASCIIDecidesTheCharset`.
