# F535: two spellings of a publisher shared their names without a warning

- **Symptom.** After `publisher issue Maria` and `publisher issue maria`, either key could replace the other's editions.
- **Fix.** Issuing is offline, so it lists the names beside the root key, and warns of an earlier one with the same folded form. It does not refuse, since that is also how a key is replaced.
- **Limit.** A copy of the root key without that list gives no warning.
- **Test.** `TestIssueWarnsOfAnotherSpellingOfAPublisher`.
