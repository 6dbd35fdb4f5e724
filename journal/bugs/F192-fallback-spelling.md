# F192: a fallback spelling bypassed denylists and cutoffs

- **Found by** an independent tester (a model), on the fix of F185.
- **Symptom.** A name with `i` and U+0307 also resolved as `İ`. With that spelling, `curl -C -` joined two editions, and neither a denylist line nor a cutoff applied.
- **Cause.** Only a resolution had the fallback. Everything else took the two for different names.
- **Fix.** The fallback is removed, so the equality of F148 has no exception.
- **Cost.** A link has to spell such a name as it was published. f5e6ecf also found it with `İ`.
- **Test.** `TestCombiningDotKeepsTheAddressOfTheSecondRelease`, which expected the fallback, now expects not-found.
