# F218: a gateway could serve a taken-down file for 80 s

- **Found by** the developers (models), as a lead, and shown by its test.
- **Symptom.** If its local node stopped during a slow transfer of takedowns, it served from its cache for 30 s more.
- **Cause.** A node notices a takedown within 20 s, and reads on for 30 s while it arrives. The 30 s for a restart came on top of those.
- **Fix.** The node tells its clients that it lacks statements, and they then fail as soon as it stops.
- **Cost.** Downloads do not outlast a restart in that state.
- **Tests.** `TestBlocklistOfANodeThatLacksTakedownsEndsWithThatNode`.
