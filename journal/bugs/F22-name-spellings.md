# F22: two spellings of one name had separate histories

- **Found by:** an independent tester (a model), on names.
- **How it showed:** `χάρτες` and `ΧΆΡΤΕΣ` each got edition 1, as did a publisher in NFC and in NFD.
- **Cause:** The address depends on the encoding. Readers stopped at the first encoding with an edition, and writers looked at only one.
- **Fix:** Both look under all encodings. A writer continues an existing one, numbers its edition above all, and stores a form that every spelling leads to. Existing forks resolve as before until a publication joins them.
- **Cost and limits:** A name outside ASCII costs one concurrent resolution for each encoding. The first version also rewrote `ı` and `µ`, which caused F130.
- **Test:** `TestSpellingsOfANameShareOneHistory`, `TestForkedSpellingsResolveUntilAPublicationJoinsThem` (internal/catalog).
