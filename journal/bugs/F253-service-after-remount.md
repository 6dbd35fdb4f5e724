# F253: the service stayed stopped after systemd remounted its disk

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** After a stop and a start of the mount unit, `lumen.service` was inactive.
- **Cause.** The manual's `RequiresMountsFor` propagates the stop, but not the start.
- **Fix.** The manual makes the mount unit want the service.
- **Cost.** None.
- **Tests.** `TestDocumentedMountUnitStartsTheService` checks only the manual's text, since CI has no systemd.
