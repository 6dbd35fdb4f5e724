# F4: An outage during a repair left a chunk at one replica for over 25 minutes

- **Found by:** an independent tester (a model), on storage.
- **Cause:** Every failure was remembered for an hour as a lack of room.
- **Fix:** Only rejections are remembered, and below 3 replicas a holder retries every 10 minutes.
- **Cost:** More retries in a full network.
- **Test:** TestRefusedUrgentRepairIsRetriedWithinMinutes.
