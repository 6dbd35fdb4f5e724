# F113

- **Found by** an independent tester (a model), on the core, in the programs of f5e6ecf.
- **Symptom.** A node with a hung disk leaves a repair's inventory request unanswered.
- **Cause,** from reading the code. Not confirmed.
- **State.** Open, with no attempt and no test.
