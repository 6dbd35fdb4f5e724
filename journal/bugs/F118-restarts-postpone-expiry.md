# F118: Restarts kept a lost voter from expiring

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** A lost voter stayed listed for as long as all others restarted within each 24 hours.
- **Cause:** The duration of an absence was only in memory.
- **Fix:** The journal has it, in steps of 5 minutes. The observer's own downtime does not count.
- **Cost:** One sync every 5 minutes while a voter is down.
- **Test:** TestRestartsDoNotPostponeAnExpiry.
