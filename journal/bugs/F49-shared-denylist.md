# F49: nodes that shared a denylist served the files of a denied directory

- **Found by** an independent tester (a model), on other testers' reports.
- **Symptom.** A holder that read the line after the holders of the manifest served the file indefinitely.
- **Cause.** A line made a node withhold the root manifest, which every other process needs to find the line's chunks.
- **Fix.** A node withholds only the bytes of files. A gateway still refuses the listing.
- **Cost.** A node serves the names and sizes in a denied directory. Holders that run f5e6ecf still withhold its root.
- **Tests.** `TestNodesThatShareADenylistWithholdTheFilesOfADirectory`.
