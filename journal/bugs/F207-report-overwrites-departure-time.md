# F207: a peer's report overwrote the time of a departure

- **Found by** a developer (a model), from a lead. It was shown only in a unit test.
- **Symptom.** A report that arrived after the node's own timeout replaced `UnresponsiveAt`. Listings use that time to count concurrent departures (K15).
- **Cause.** `MergeUnresponsive` set the time of an entry that was already unresponsive.
- **Fix.** It keeps the first time, and still passes the report on.
- **Cost.** None.
- **Test.** `TestReportKeepsTheTimeOfAnEarlierTimeout`.
