# F145: a denylist line denied nothing if its directory's entry was lost

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** 70 s after every node got the line `CID/private`, `cat` read `private/letter.txt`.
- **Cause.** The lookup began with a `Stat` of the path, which needs the page with its entry. Since the fix of F78, readers do not.
- **Fix.** A line with a path also lists the entries below that path directly, at the same time.
- **Cost.** Two lookups for such a line, which share their fetches. `takedown` of that directory still fails with the page's error; its files can be named one by one.
- **Tests.** `TestDenylistLineOfADirectoryWhoseEntryIsLostDeniesItsFiles`.
