# F250: the move to a new root key lost every name

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** Each step exited 0, and `PUBLISHER/NAME` was then not found in the new network.
- **Cause.** The procedure copied only content.
- **Fix.** It now lists the catalog, issues keys under the same names, and publishes each edition under its name.
- **Cost.** None.
- **Tests.** `TestDocumentedMoveToANewRootKeyPublishesNames` runs the manual's command.
