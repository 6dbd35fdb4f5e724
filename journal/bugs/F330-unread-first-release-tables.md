# F330: A listing counted unread tables of the first release as answers

- **Found by** a developer (a model), with scripted tables in an emulated network. It was not shown on real processes.
- **Symptom.** The 20 closest tables had no catalog, and rejected the request for their records or answered it with malformed data. The page was empty and had no error. Other rejections of `CATALOG`, and malformed pages, already failed it.
- **Cause.** The confirmation counted "unsupported" as an answer, even if the reader had failed to read that table's records. More distant tables supplied the majority that a page without a complete table needs.
- **Fix.** Such a table counts as unanswered, so 5 of them repeat the page. A failed read of only spilled records, which follows 3 complete tables, does not count.
- **Cost.** A listing times out while 5 of the closest first-release tables that it needs fail, or stay busy for 16 s.
- **Test.** `TestPageFailsWhileTheClosestTablesRejectIt`.
