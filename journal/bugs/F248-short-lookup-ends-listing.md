# F248: a short lookup ended a listing early

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 260 nodes, one full neighborhood and 6 crashed nodes, `catalog check` covered two thirds of the entries and exited 0.
- **Cause.** Without complete tables, a lookup of under 160 nodes was taken for the whole network. Dead nodes shorten it too.
- **Fix.** Such a page always ends with the subtree of the 20 closest nodes.
- **Cost.** A small network with full tables needs a few more pages.
- **Tests.** `TestPageWithoutCompleteTablesEndsAmongTheAskedNodes`.
