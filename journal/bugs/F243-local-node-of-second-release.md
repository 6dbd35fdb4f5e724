# F243: commands trusted a local node of the second release

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** With the program upgraded and the node not yet restarted, `catalog` exited 0 in a partition with entries missing, as in F19.
- **Cause.** The fixes of listings, checks, takedowns and announcements run in the node. Fields that the old node lacks were read as 0, which means confirmed.
- **Fix.** A new control method identifies this release. Commands join by themselves without it, and each such call of a `NodeConnection` fails with `ErrNoNode`. Reads by CID, `status` and `drain` still work.
- **Cost.** One more local call before each of those calls. Until the restart, the node's caps do not apply to commands.
- **Tests.** `TestNodeOfTheSecondReleaseConfirmsNothing`.
