# F58: A read through the local node hangs with its disk

- **Found by:** independent testers (models), on connectors and review.
- **Symptom:** With four healthy holders, the gateway and `get` neither finished nor timed out.
- **Cause:** The node read its own replica with no timeout, context or hedge.
- **Fix:** The local read uses a buffer of its own, and after 400 ms races a fetch from the other holders, whose timeout applies. At most 16 local reads are in progress.
- **Cost:** One more copy of locally read data, and network traffic while the disk is slow.
- **Test:** `TestFetchDoesNotWaitForHungLocalDisk`.
