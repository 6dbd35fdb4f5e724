# F151: a path waited one timeout for each lost page

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** With `--timeout 5s` and all holders paused, a file at depth 8 got its 504 after a minute. The fix of F78 had caused this.
- **Cause.** Below an unavailable page, each further name was looked up in turn.
- **Fix.** Below it, only the last name is looked up.
- **Cost.** Up to two timeouts. A symbolic link between a lost page and the last name is not followed, and gives a timeout.
- **Tests.** `TestPathWaitsForAtMostTwoLostPages`.
