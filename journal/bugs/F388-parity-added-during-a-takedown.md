# F388: parity that a repair added during a takedown omitted chunks permanently

- **Found by** an independent tester (a model), on the operator's tools, and by a developer (a model).
- **Symptom.** A tree without parity got it from `check --repair` while one file was taken down. After the undo, that file had a margin of 0, and further repairs added nothing. The other files of its pack had no parity even during the takedown.
- **Cause.** A repair cannot read a withheld chunk, so it omits it. A list then counted as complete whatever it covered.
- **Fix.** If an available chunk is in no group, a repair plans the groups from the sizes of the chunks. If those have the chunk, it adds the parity again. A pack that is withheld in part gets a partial group, with block hashes from a holder. The undo itself adds none: the file has the parity that it had before its takedown.
- **Cost.** A repair with a key encodes zeros for each scope that has an unaffordable chunk, typically under 16 MiB. The second repair saves the parity of the whole scope again. A local node does not return block hashes, so through one the partial group gives a `parity_error` that advises `--no-local-node`.
- **Tests.** `TestRepairAddsTheParityThatWasOmittedDuringATakedown`, `TestRepairAddsParityForThePackOfATakenDownFile`, `TestRepairAddsNoParityForUnaffordableChunks`.
