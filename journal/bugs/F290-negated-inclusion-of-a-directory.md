# F290: a negated `--include` of a directory did not cover its entries

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** `put tree --include '*.env' --include '!tree/sub/'` published `sub/a.env`.
- **Cause.** A directory's verdict was only the fallback for entries that no pattern matched, so the earlier inclusion won.
- **Fix.** Below a directory that a negation matches, the inclusions before that negation do not apply. Earlier negations still do, so no entry is newly accepted.
- **Cost.** None.
- **Test.** `TestNegatedInclusionCoversDescendants`.
