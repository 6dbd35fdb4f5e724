# F116: the packaged node did not see its disk again

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** After the disk was mounted again, the running service stayed without it.
- **Cause.** The documented `ReadWritePaths` bound a directory of the old mount into the service's namespace, where it hid the new mount.
- **Fix.** The manual names the directory above the mount point. This was checked with the same mounts in a namespace, not under systemd.
- **Cost.** The service may write wherever its user may below that directory. Existing overrides need the change.
- **Tests.** `TestDocumentedServiceSeesADiskThatIsMountedAgain`.
