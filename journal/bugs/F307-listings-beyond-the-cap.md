# F307: listings exceeded the download cap, and their debt stalled reads

- **Found by** an independent tester (a model), on the clients and connectors.
- **Symptom.** After 20 requests for the front page of a gateway capped at 32 kB/s, a file of 100 kB took over 120 s instead of 4 s.
- **Cause.** A page was requested regardless of the debt, and waited at most 5 s afterwards. Reads wait for the whole debt.
- **Fix.** A page reserves the cost of full answers, so that concurrent pages add at most 15 s of debt or one page, and waits for the debt before its request. The wait counts as progress for its timeout (F308). The pages of one name keep the short wait afterwards, so that listings cannot delay a denylist.
- **Cost.** Under a cap below about 80 kB/s, pages are sequential, and the front page is incomplete more often. A tester measured 12.8 s instead of 3.9 s for 40 entries at 64 kB/s with 3% loss. Without loss, the gateway's front page showed 10 to 17 of them within its 3 s.
- **Tests.** `TestConcurrentListingsStayWithinTheDownloadCap`.
