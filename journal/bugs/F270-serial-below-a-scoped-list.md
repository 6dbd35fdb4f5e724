# F270: After a scope, first-release nodes ignore a revocation by the second release

- **Found by:** An independent tester (a model), on departures.
- **Showed:** This release announced `--last-valid diary=1`. f5e6ecf revoked another key in an older copy of the network file. Its `announce` exited 1, because first-release nodes still accepted that key, also after the `revoke` that it printed.
- **Cause:** A regression of the fix of F164. A list with a scope has a multiple of 65,536 as its serial, here 196,608. f5e6ecf adds 1 for each `revoke`, and the first release enforces only the highest serial.
- **Fix:** **Open.** Running the printed `revoke` with this release ends it. An element that binds scopes to their list's serial would need no serial step. It changes the list format, the subset rule and the digests that f5e6ecf compares, and was not attempted for lack of time to test mixed networks.
- **Why the fix of F164 stays:** Only the serial shows that f5e6ecf has repeated a cutoff for another name. Without the step, that name's void editions resolve with no error. This failure is reported, and needs all three releases.
- **Cost:** None: nothing changed.
- **Test:** Expected failure: TestUnionSignedByTheSecondReleaseHasTheHighestSerial.
- **Closed** as unsupported by [the gate](../outdated-peers.md): it needs a running program of an outdated release, which is now only read from.
