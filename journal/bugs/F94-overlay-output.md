# F94: `get` failed on a directory of a container's image

- **Found by** an independent tester (a model), on users' reports.
- **Symptom.** After the whole download: "invalid cross-device link".
- **Cause.** overlayfs cannot rename a directory of a lower layer.
- **Fix.** On that error, the old output is removed and the complete copy is renamed to its path.
- **Cost.** That replacement is not atomic. After an interruption, the same command finishes it.
- **Tests.** `TestOutputInALowerOverlayLayerIsReplaced`.
