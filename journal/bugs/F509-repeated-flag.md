# F509: a repeated flag dropped its first value

- **Symptom.** `node --data-dir A --data-dir B` silently ignored A.
- **Fix.** Every flag that takes one value refuses a second. The first version used kong's `IsCumulative`, which is false for `--exclude` and `--include`, and so refused those too.
- **Test.** `TestRepeatedFlagIsRefused`.
