# F22: two spellings of one name had separate histories

- **Found by:** an independent tester (a model), on names.
- **How it showed:** `χάρτες` and `ΧΆΡΤΕΣ` each got edition 1, as did a publisher in NFC and in NFD.
- **Cause:** The address depends on the encoding. Readers stopped at the first encoding with an edition, and writers looked at only one.
- **Fix:** Both look under all encodings. A writer continues an existing one, numbers its edition above all, and stores a form that every spelling leads to. Existing forks resolve as before until a publication joins them.
- **Cost and limits:** A name outside ASCII costs one concurrent resolution for each encoding. `ı`, `ſ` and `µ` in a new name are stored as `i`, `s` and `μ`. A PUBLISHER with such a letter is fixed by its certificate, and is found only when typed with that letter.
- **Test:** `TestSpellingsOfANameShareOneHistory`, `TestForkedSpellingsResolveUntilAPublicationJoinsThem` (internal/catalog).
