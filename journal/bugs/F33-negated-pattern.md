# F33: a negation published a file that Git ignores

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** With `*.csv` and `!data/*/**`, `data/donors.csv` was published.
- **Cause.** In the glob library `X/**` also matches `X`. More generally, every reading that was wider than Git's (braces, literal names, trimmed white space, characters instead of bytes) applied to negations too, and some of Git's own readings were missing: leading spaces, and names that are not UTF-8.
- **Fix.** Each pattern has Git's reading, on bytes. Only an exclusion also has the wider ones. Comparing 12,000 random trees with Git found two more differences, both fixed: a negated class matched `/`, and normalizing a class changed its bytes. One difference is intended: a negation matches the NFC and the NFD spelling of its name.
- **Cost.** A negation that relied on a wider reading, such as `!*.{jpg,png}` or an indented one, no longer applies.
- **Tests.** `TestPatternsSelectTheExpectedFiles`, `TestIgnoreFilesAgreeWithGit`.
