# F861: A file name could disguise its extension

- **Found by** an independent tester (a model), who published hostile names and opened the gateway's pages.
- **Symptom.** The pages passed U+202E on, so a browser displays `invoice`, U+202E, `txt.exe` as `invoiceexe.txt`. `lumen ls` already quoted such a name.
- **Fix.** `link.FormatName`, which the gateway and the browser client share, drops bidirectional embeddings, overrides and isolates from a displayed file name.
  Links and JSON keep the stored name. The marks U+200E and U+200F stay, since right-to-left names use them and they reverse no letters.
- **Test.** `TestFileNameCannotReverseItsExtension`.
