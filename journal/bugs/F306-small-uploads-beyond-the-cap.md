# F306: small uploads bypass a holder's download cap (open)

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** Files of 7 kB were stored at 125 kB/s under a cap of 32 kB/s.
- **Cause.** A body of up to 16 KiB needs no grant, and only grants are charged.
- **Fix.** **Attempted, and undone.** The holder charged the body, and delayed its receipt by up to 10 s. The script passed. But another tester showed that writers with a choice of nodes hedge instead of waiting: the holder still received 3 times its cap, kept surplus replicas, and its own reads stalled for over 100 s. A rejection comes after the bytes too, so a fix needs writers that know the cap.
- **Cost.** None: nothing changed.
- **Tests.** `TestSmallUploadsStayWithinTheHoldersDownloadCap` is expected to fail.
