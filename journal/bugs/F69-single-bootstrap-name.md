# F69: a node never joined after its only bootstrap name failed once

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** 90 s later it had no peer, and reported `joined`.
- **Cause.** With one listed peer that it could not dial, it took itself for the first node, and stopped resolving.
- **Fix.** A node is the first one only if the network file lists no other key.
- **Cost.** None.
- **Tests.** `TestNodeJoinsOnceItsOnlyBootstrapNameResolves`.
