# F313: `put` called a file modified that had only got a hard link

- **Found by** an independent tester (a model), on the fix of F233.
- **Symptom.** After `cp -al` of the tree during its upload, `put` exited 1: a file "has been modified or replaced".
- **Cause.** A new link updates the change time, which is part of the identity of a file above 64 KiB.
- **Fix.** The message names the change time and its causes. The refusal remains, as a cost of F233: only the change time reveals an overwrite by `cp -p`, and a new link count does not rule one out. Comparing contents instead would read every file twice more.
- **Cost.** Such an upload has to be repeated.
- **Test.** `TestErrorNamesTheChangeTimeAfterANewHardLink`.
