# F391: the documented fsspec command exited 0 with a partial listing

- **Found by** an independent tester (a model), on clients and connectors.
- **Symptom.** With the gateway stopped during `find`, it listed about 50 of 1,000 files.
- **Cause.** fsspec's `walk` takes every `OSError`, such as a refused connection, for an empty directory, and does not pass `on_error` to its recursion.
- **Fix.** The documented program recurses over `ls`, which raises. A stopped gateway sends nothing, so no change of the gateway can help a program that still calls `find`; that remains open.
- **Cost.** None.
- **Tests.** `TestDocumentedFsspecProgramFailsIfTheGatewayStops` runs the program of docs/gateway.md.
