# F36: made-up receipts blocked an authorized upload

- **Found by:** an independent tester (a model), on invalid and unauthorized input.
- **How it showed:** After 32 receipts for the key of a file, its `put` was refused as full.
- **Cause:** The limit of 32 records for a key applied to authorized writes too, and only long-absent holders gave way.
- **Fix:** The write that brings a key's first authorization displaces other receipts. An authorization is public from then on, so afterwards only a reachable holder displaces one, and only one that failed its last probe.
- **Cost and limits:** A holder that is offline can lose its record in a key that has 32, and republishes it when it returns. 32 identities that keep answering probes can still fill a saved key.
- **Test:** `TestFirstAuthorizationDisplacesMadeUpReceipts`, `TestReachableHolderDisplacesAnUnreachableOneFromAFullKey` (internal/provider).
