# F328: a checkpoint test had an intermittent data race

- **Found by** CI.
- **Symptom.** The race detector failed `TestCheckpointFileSurvivesACrashSoonAfterAChmod` once.
- **Cause.** The test called `load` on an object whose refreshes were running. A node loads before it starts them.
- **Fix.** It loads through a new object, as a restart does. The assertion is unchanged.
- **Cost.** None.
- **Tests.** The same test.
