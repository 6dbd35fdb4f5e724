# F247: the packaged `lumen id` failed before the first start

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** The founding step `sudo -u lumen lumen id` exited 1 with `mkdir /var/lib/lumen: permission denied`.
- **Cause.** Only the start of the service created its directories.
- **Fix.** The package creates them if they are absent, with the account's own group. Naming the group `lumen` failed for an existing account without it, as another tester showed.
- **Cost.** None.
- **Tests.** `packaging/check`.
