# F189: `takedown` took unavailable parity lists for no parity

- **Found by** an independent tester (a model), on the fix of F173.
- **Symptom.** With the holders of both copies of a list stopped, it exited 0 without new parity or `parity_error`. Another file was then lost with one chunk.
- **Cause.** `collectGroups` ignored the lists and pages that it could not fetch.
- **Fix.** Those are a timeout, unless some list was read with all of its pages. `check --repair` shares the code.
- **Cost.** While a page is unavailable, the groups of the other pages get no replacement either. A list of only those would hide the omission from a repeated command.
- **Test.** `TestParityReplacementReportsUnavailableLists`.
