# F115

- **Found by** an independent tester (a model), on the operator's tools, in the programs of f5e6ecf.
- **Symptom.** Moving a first-release tree that has a `.lumenignore` to a new root key drops files.
- **Cause,** from reading the code. Nothing turns ignore files off.
- **State.** Open, with no attempt and no test.
