# F237: `put` published `etc/shadow-` and `etc/gshadow`

- **Found by** an independent tester (a model), on the fix of F226.
- **Symptom.** They were published without an error, unlike `etc/shadow`.
- **Cause.** The list of secret names lacked them.
- **Fix.** They are listed, with `etc/gshadow-`.
- **Cost.** None.
- **Tests.** `TestCopiesOfPasswordDatabasesAreSecrets`.
