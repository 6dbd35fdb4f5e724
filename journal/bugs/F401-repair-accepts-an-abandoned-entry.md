# F401: a repair lets an abandoned entry replace a later publication

- **Found by** an independent tester (a model), on the fix of F15.
- **Symptom.** After an interrupted `put --name` of the second release, an acknowledged publication and `network repair`, the name resolved to the interrupted upload in 8 of 8 runs. With a third CID, about half of the names did. It takes `--all` with second-release holders, or the loss of 5 voters.
- **Cause**, by the code. The repair writes acceptance marks for the abandoned entry. A reader returns an accepted entry before it reads the republication marks, and takes the greater CID of two with one edition.
- **Fix.** Not attempted. The attempt and completion marks name the acknowledged entry's chunk, and could break the tie where they survive.
- **Tests.** None yet.

**Closed** by [storing the entries on the voters](../catalog.md): `TestInterruptedPublicationNeverReplacesALaterOne`. The import keeps the edition that such a name had.
