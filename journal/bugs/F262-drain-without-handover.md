# F262: first-release nodes drained without handing over their records

- **Found by** an independent tester (a model), on that attempt.
- **Symptom.** After 22 of 44 nodes had drained with exit code 0, a saved file was not found, or timed out.
- **Cause.** An attempt at F77 made current nodes claim keys that they had not copied. The first release takes those claims for its handover.
- **Fix.** The attempt is undone.
- **Cost.** Those drains hang again (F77).
- **Tests.** `TestLegacyNodesGetNoClaimOfUncopiedKeys`.
