# F343: `put` omitted a file that a nested `.lumenignore` keeps

- **Found by** an independent tester (a model), on clients and connectors.
- **Symptom.** With `data/**` at the top and `!README` in `data`, Git keeps that file, but `put` exited 0 without it.
- **Cause.** `X/**` excluded X itself unless a negation followed in the same list.
- **Fix.** A directory that only this rule excludes is listed, and is entered if a negation keeps one of its children. Otherwise it is still omitted, so other trees keep their CIDs.
- **Cost.** One listing of each such directory. An affected tree gains the files, and so another CID.
- **Tests.** `TestNegationOfAnotherListKeepsAChildOfAnExcludedGlob`.
