# F217: a wait for the download cap consumed the timeout of `check`

- **Found by** the developers (models), as a lead, and shown by its test.
- **Symptom.** With `--download-rate`, an outage of 80 s failed a check whose timeout was 2 minutes.
- **Cause.** The deadline for a chunk's retries started before its first attempt, which waits for its turn under the cap.
- **Fix.** It starts when that attempt has failed.
- **Cost.** A lasting outage is reported one attempt later.
- **Tests.** `TestCheckTimeoutExcludesTheWaitForTheDownloadCap`.
