# F183: wget exited 0 with a truncated archive

- **Found by** an independent tester (a model), on the gateway's fixes.
- **Symptom.** When the gateway stopped, 8 of 8 downloads of `CID/?download` exited 0 with 3 to 6 of 42 MB.
- **Cause.** wget 1.21.3 takes a connection that closes inside an HTTP chunk for the end of the body.
- **Fix.** wget gets a `Content-Length` for every generated response, as HTTP/1.0 does.
- **Cost.** Its archive starts only after the gateway has read all of the tree's manifests.
- **Test.** `TestArchiveForWgetStatesItsLength`.
