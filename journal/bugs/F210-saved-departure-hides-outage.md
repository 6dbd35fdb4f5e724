# F210: the saved time of a departure hid a second outage

- **Found by** an independent tester (a model), on the fix of K15.
- **Symptom.** Tables that were down between two outages of a neighborhood let listings exit 0 instead of 4.
- **Cause.** They never updated a saved time, so the departures fell into two windows, neither with 18.
- **Fix.** Two reports replace that time if they show that the node had returned.
- **Cost.** None.
- **Tests.** `TestReportedOutageReplacesOnlyTheTimeOfAReturnedNode`.
