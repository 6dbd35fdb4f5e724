# K51: A crowd on slow holders sent 1.8 bytes for each byte delivered

Known from `overload` and the crowd of 2,000 readers. An independent tester (a model) showed it with 60 readers of 300 kB.

**Cause.** Of 15 MB beyond the 18 delivered, about 4 were rejections with their requests, and 3.5 the losers of hedges. A reader sent a whole window of requests to each copy that was still
being filled, and each rejection listed 10 providers. Retransmissions and requests were sent twice.

**Fix.** For a hot chunk, a source gets one more open request for each block that it delivers, the overhead budget earns a quarter as much, hedges without a budget
wait for a pause of 2 s, and no packet is sent twice. Rejections are charged to the budget, and a copy's rejection of a range names two others. A download under 1 MiB
keeps its first budget for its handshakes, which took a single reader from up to 1.55 to about 1.3.

**What remains.** Real processes send 1.38 to 1.49. Seven copies cost 0.12, 11 handshakes for each reader 0.07, and headers and 3% of loss 0.08. A smaller file or crowd has less to spread them over.
`overload` sent 1.39 to 1.52 on a saturated host, where the code before sent 1.46 and 1.47. So that scenario is not shown to be fixed.

**Failed attempts.** A wait of 1 s at the copy for a missing block caused more hedges, and sent 1.55 instead of 1.47. Longer backoffs, fewer requests for providers and ranges of 3 blocks gained nothing.

**Cost.** The crowd took 5.3 to 5.8 s instead of 4.5.

**Test.** `TestCrowdOnSlowHoldersKeepsTheSendRatio` in internal/download.
