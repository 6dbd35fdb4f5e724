# F333: 32 denylisted chunks ended every pass of `drain --keep`

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** Repeated drains exited 5 without progress, although enough other chunks could have left. It was never released.
- **Cause.** Each pass starts at the lowest key and ends after 32 consecutive failures. Refused chunks accumulate there.
- **Fix.** A refusal by denylists is specific to its chunk, and does not count toward that limit, or toward the same limit of rebalancing.
- **Cost.** A drain that has to fail tries each denylisted chunk twice first.
- **Tests.** `TestPartialDrainPassesManyDenylistedChunks`, `TestRebalancingPassesManyDenylistedChunks`.
