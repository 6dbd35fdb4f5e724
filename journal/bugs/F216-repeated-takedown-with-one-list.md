# F216: a repeated takedown left its parity list with one copy

- **Found by** the developers (models), as a lead, and shown by its test.
- **Symptom.** After a takedown that had saved one of the two copies, the repetition saved nothing and had no `parity_error`.
- **Cause.** Any copy that listed the new groups counted as a finished replacement.
- **Fix.** With no group to replace, it saves the absent copies of the list that has the most groups.
- **Cost.** A repetition can upload a parity list.
- **Tests.** `TestRepeatedParityReplacementSavesTheAbsentCopyOfItsList`.
