# F306: small uploads bypassed a holder's download cap

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** Files of 7 kB were stored at 125 kB/s under a cap of 32 kB/s.
- **Cause.** A body of up to 16 KiB needs no grant, and only grants were charged.
- **Fix.** The holder charges it, and delays the receipt until the debt is paid, by at most 10 s. More concurrent writers than that covers still exceed the cap, as part of F82: a rejection would only make them send the body again.
- **Cost.** Small uploads to a capped holder take longer.
- **Tests.** `TestSmallUploadsStayWithinTheHoldersDownloadCap`.
