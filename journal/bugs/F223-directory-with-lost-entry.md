# F223: `get CID/DIRECTORY --keep-going` wrote nothing if that directory's entry was lost

- **Found by** an independent tester (a model), on readers, as a lead.
- **Symptom.** It failed without output, although `check` called files below that directory readable.
- **Cause.** The resolution of a path tolerated a lost page for every name but the last.
- **Fix.** With `--keep-going`, an available entry below the path proves that it is a directory.
- **Cost.** If the pages below that path are lost too, the error takes their timeouts as well. Other commands therefore fail at the first page.
- **Tests.** `TestKeepGoingReadsADirectoryWhoseOwnEntryIsLost`.
