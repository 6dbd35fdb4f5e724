# F132: publishing again did not end the timeout of another encoding

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With the entry of `χάρτες` unavailable, the name timed out after `ΧΆΡΤΕΣ` was published.
- **Cause.** Each encoding was resolved alone, and a writer superseded only the chunks of its own.
- **Fix.** A writer supersedes those of all. A reader selects among all encodings first, and then ignores the lower edition marks of the others.
- **Cost.** None for ASCII names.
- **Tests.** `TestPublicationEndsTheTimeoutOfAnotherEncoding`.
