# F177: Voters restored into another directory denied saved files

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** 5 voters restored to new paths on a running machine gave not-found and a previous edition.
- **Cause:** A checkpoint with another journal path was ignored.
- **Fix:** Another path only keeps the voter from being intact. The checkpoint still shows its gap.
- **Cost:** An old copy of a whole network that starts on the same machine needs `network repair` before absent keys give not-found.
- **Test:** TestCheckpointFileProvesOnlyARecentAndUnchangedJournal.
