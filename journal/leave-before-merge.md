# A voter with an old disk left before it had merged

- **Found by:** Seed 1832 of TestCheckpointsUnderRandomFaults, at 9ea01d2. It was not shown on real processes.
- **Showed:** A holder of a mark got an old disk, left, merged and stopped. The other holders then got old disks, and a compaction led to a false not-found, within the bound on suspects.
- **Cause:** The handoff had only the marks of the old disk, and a compaction does not wait for a voter that has left.
- **Fix:** A leave waits up to 10 s until the voter is merged or intact. Otherwise it keeps the seat (see F180) or, with a gap or behind NAT, closes it as expired, which counts as suspect.
- **Cost:** A voter that leaves while it cannot merge counts among the 4 that an expiry or compaction may miss, so a repair can be needed sooner. Voters of f5e6ecf leave as before.
- **Test:** TestVoterWithAnOldDiskDoesNotLeaveBeforeItHasMerged.
