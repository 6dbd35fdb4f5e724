# K33: Any publisher can make another's name time out

- **Found by:** A documented limit; an independent tester (a model) showed it on real processes.
- **Showed:** A second publisher wrote the marks of the next edition.
- **Cause:** A mark is 44 bits of a key, and records no writer.
- **Fix:** **Open.** Marks of names share their space with those of chunks, whose keys a publisher signs freely, so any further mark that names the writer can be forged in the same way. Voters of f5e6ecf store the same bits for the owner's edition, whose holders and tables may be down, and for a forgery; the first must time out. Refusing the request in the local node would stop no modified client. A fix needs a separate, signed store of editions on the voters, and no voter of f5e6ecf. Publishing the name again ends the timeout.
- **Cost:** None.
- **Test:** Expected failure: TestForeignMarksDoNotMakeANameTimeOut.

**Closed** by [storing the entries on the voters](../catalog.md): `TestPublisherCannotWriteUnderAnotherName`.
