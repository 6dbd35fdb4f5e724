# F278: the status page's survey bypassed the node's caps and budget

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** One request for `/network` received 11 MB in 4 s under a cap of 1 Mbit/s.
- **Cause.** The survey has an endpoint of its own, because a node's lookups omit that node.
- **Fix.** A node with a rate cap, a schedule or a budget refuses the page, and names the command. Giving that endpoint the same caps was rejected: both together could take twice the cap.
- **Cost.** Such a node has no `/network` page.
- **Tests.** `TestNodeWithATrafficLimitRunsNoSurvey`.
