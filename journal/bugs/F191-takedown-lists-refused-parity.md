# F191: a `takedown` that was repeated after `parity_error` saved no parity

- **Found by** an independent tester (a model), on the fix of F173.
- **Symptom.** Nearly full nodes refused the new parity. With more space, the same command exited 0 without `parity_error`, and another file was then lost with one chunk.
- **Cause.** The first command saved the small lists although their parity chunks were refused, and the second took each listed group for protection.
- **Fix.** A replacement group is listed only after its parity and metadata are saved, and a list is saved only after its pages.
- **Cost.** These chunks are saved one at a time. A group with one refused chunk is left out entirely.
- **Test.** `TestRepeatedReplacementSavesRefusedParity`.
