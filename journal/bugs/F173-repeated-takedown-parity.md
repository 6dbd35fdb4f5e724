# F173: A repeated `takedown` replaced no parity

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** A takedown was killed between its statement and its parity. Repeating it exited 0 without `parity_error`, and another file was then lost with one chunk.
- **Cause.** A plan that is in force walks no manifest, so it named no scope whose parity to replace.
- **Fix.** Such a plan for a path names its own CID. Groups that have a replacement already get no other.
- **Cost.** A repeated takedown reads the parity lists.
- **Test.** `TestRepeatedTakedownReplacesTheParityThatAnInterruptedOneDidNot`.
