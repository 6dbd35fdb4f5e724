# F252: `network health` reported protocol version 0

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** It did so for a bootstrap peer whose address in the network file was outdated.
- **Cause.** The lookup reached it under that contact, which has no version.
- **Fix.** The survey takes a missing version from the routing table.
- **Cost.** None.
- **Tests.** `TestSurveyReportsTheVersionOfMovedBootstrapPeers`.
