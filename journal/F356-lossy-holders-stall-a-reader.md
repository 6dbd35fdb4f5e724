# F356: holders with 50% loss stall all of a reader's downloads (open)

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 4 such signers and a healthy fifth, `cat` received about 4 kB/s. A gateway's concurrent request for another file got no byte or status in 70 s. The second release has this too.
- **Cause.** From the code: the loss is attributed to the reader's link, whose one estimate admits the requests of all fetches. Waiting for it suspends their timeouts.
- **Fix.** **Open,** and not attempted.
- **Cost.** None: nothing changed.
- **Tests.** `TestHealthySignerDeliversBesideLossyOnes` is expected to fail. It shows only the slow download.
