# F168: `catalog add` timed out on an unavailable parity list

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** It exited 4 for readable content.
- **Cause.** It walked the content with an audit that also read the parity lists, and told it that all were available.
- **Fix.** The walk leaves out parity.
- **Cost.** None.
- **Tests.** `TestAddToCatalogNeedsNoParityList`.
