# F342: the body of a 416 corrupted a file that curl resumed

- **Found by** an independent tester (a model), on clients and connectors.
- **Symptom.** `curl -r SIZE- URL >> FILE` on a complete file exited 0, and appended 33 bytes of an error message.
- **Cause.** `http.ServeContent` wrote that body itself, past the rule of F20.
- **Fix.** Its body is discarded. curl gets an empty 416, and a broken connection after a 412. Both have `Lumen-Error`.
- **Cost.** None.
- **Tests.** `TestCurlGetsNoBodyForAFailedConditionOrRange`.
