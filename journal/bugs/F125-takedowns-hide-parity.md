# F125: many takedowns in a tree hid its newest parity

- **Found by** an independent tester (a model), on the clients, and another on the operator's tools.
- **Symptom.** After about 15 takedowns, the other files had margin 0.
- **Cause.** Each takedown adds two lists, and readers fetched only 16.
- **Fix.** Each group of a list allows two more candidates, up to 2,048, which is about 1,000 takedowns in one scope. Larger lists come first, and groups that takedowns have used up last.
- **Cost.** A publisher's false lists can make a search fetch more than 16 of them. A reader still tries at most 16 groups, within the time limit of its search.
- **Tests.** `TestManyTakedownsDoNotHideTheNewestParity`.
