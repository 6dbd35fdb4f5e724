# F119: `sudo lumen status` denied that a node without its disk runs

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** It said "no running node".
- **Cause.** Anyone can bind the abstract socket, so a command trusts it only if its user owns the data directory. Without the disk, root could not verify that, and reported the error of the socket file.
- **Fix.** The error names the user, the likely cause and the command that reaches the node. Trusting the socket would let any local user answer for root.
- **Cost.** None.
- **Tests.** `TestNodeOfAnotherUserWithoutItsDirectoryIsReported`, which was written after the fix.
