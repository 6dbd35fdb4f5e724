# F820: Chromium drops the save of a file with a very long name

- **Found by** saving a file whose name has 254 bytes.
- **Symptom.** The page said that it had passed the file to the browser's downloads, and no file appeared. Firefox shortens such a name.
- **Cause.** Probably Chromium's temporary suffix, with which the name exceeds the file system's 255 bytes.
- **Fix.** The page truncates the name to 230 bytes, and keeps its extension.
- **Test.** "a file with the longest name is saved" in `web/test/views.test.ts`.
