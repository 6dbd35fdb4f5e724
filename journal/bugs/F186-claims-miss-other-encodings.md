# F186: concurrent first publications of two spellings started two histories

- **Found by** an independent tester (a model), on the fix of F165.
- **Symptom.** `χάρτες` and `ΧΆΡΤΕΣ` both got edition 1. f5e6ecf resolved one to the lesser entry, and its later `put` of that CID was lost.
- **Cause.** Claims belonged to one encoding, and each writer started a new name at the one that it had typed.
- **Fix.** The common encodings share their claims, and first publications agree on one encoding (`selection.go`). Proposal marks keep the loser's reservation from hiding a later entry of f5e6ecf. Always storing one encoding was rejected, as it caused F130.
- **Cost.** Only for names with several encodings. A first publication takes 2 more round trips and 4 more marks. Claims can be in a second shard, which then takes another write, and has to be available. A name can keep the encoding of an interrupted first publication.
- **Test.** `TestConcurrentSpellingsStartOneHistory`.
