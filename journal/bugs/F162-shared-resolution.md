# F162: the gateway served another name's content

- **Found by** an independent tester (a model), on clients.
- **Symptom.** Requests for `kir` that overlapped with requests for `KIR` got the content of `kır`.
- **Cause.** Spellings with one address shared a resolution, although they read different further addresses.
- **Fix.** `KIR` is only `kir` (F148). Requests share a resolution only if they read the same addresses in the same order.
- **Same mistake.** `İzmir` read the addresses of both `izmir` and its own NFD, which did not read each other. The fold now joins all three.
- **Cost.** Requests for different spellings can each need a resolution.
- **Tests.** `TestOnlySpellingsWithEqualAddressesShareAResolution`, `TestSpellingsOfANameShareOneHistory`.
