# F291: `put` published `var/backups/shadow.bak` and `etc/security/opasswd`

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** These files of password hashes passed the scan, unlike `etc/shadow.bak`.
- **Cause.** `shadow` was listed only below `etc`, and `opasswd` not at all.
- **Fix.** `backups/shadow`, `backups/gshadow` and `opasswd` are listed, with BSD's `master.passwd` and `spwd.db`.
- **Cost.** Other files with these names need `--include`.
- **Test.** `TestCopiesOfPasswordDatabasesAreSecrets`.
