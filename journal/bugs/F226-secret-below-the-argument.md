# F226: `put etc` published `shadow`

- **Found by** an independent tester (a model), on the library and the commands.
- **Symptom.** `put backup/etc` published `shadow`, which `put backup` refused. So did every other rule of the form `PARENT/NAME`.
- **Cause.** A top-level entry had no parent name.
- **Fix.** Its parent names are the base names of the tree's absolute path, before and after symbolic links are resolved. A twin: copy markers and backup suffixes were removed only from the entry's name, so `etc.bak/shadow` passed. They are now removed from the parent's too.
- **Cost.** `put` refuses more trees by default.
- **Test.** `TestTreeNameIsTheParentOfTopLevelSecrets`.
