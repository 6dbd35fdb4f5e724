# F230: `put --exclude` with CRLF or surrounding white space matched nothing

- **Found by** an independent tester (a model), on uploads.
- **Symptom.** `put tree --exclude "$(cat list.txt)"` published the listed entries if the lines had CRLF, indentation or trailing spaces.
- **Cause.** Only the lines of ignore files were trimmed. Twins: a negated `--include`, and the patterns of `PutOptions`.
- **Fix.** Such a pattern applies both as given and as a line of an ignore file, and both forms are converted from paths. Other inclusions are not trimmed, which could publish more.
- **Cost.** An entry whose name differs from a pattern only by surrounding white space is excluded too.
- **Tests.** `TestPatternFlagsIgnoreSurroundingWhiteSpace`, `TestExclusionIgnoresSurroundingWhiteSpace`.
