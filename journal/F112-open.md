# F112

- **Found by** an independent tester (a model), on the core, in the programs of f5e6ecf.
- **Symptom.** `catalog add` acknowledges content whose upload was refused.
- **Cause,** from reading the code. `AddToCatalog` only fetches the root.
- **State.** Open, with no attempt and no test.
