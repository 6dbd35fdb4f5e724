# F161: `Işık` and `ışık` are separate names

- **Found by** an independent tester (a model), on clients, and another on the record of requests.
- **Symptom.** Each was not-found after the other was published, and then had its own editions.
- **Cause.** The attempt at F148 exchanged either every `ı` or none.
- **Open,** as part of F148, whose file has the proof. The attempt is removed, and the manual states the rule.
- **Cost.** None: nothing changed.
- **Test.** `TestTurkishUpperCaseFindsItsLowerCase` is expected to fail.
