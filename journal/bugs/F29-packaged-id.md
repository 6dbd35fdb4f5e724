# F29: `sudo lumen id` printed a key that no node has

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** With the package, `id` created a key in root's default data directory, whose existence then hid the service from `status`.
- **Cause.** `id` and `config` never read the packaged configuration.
- **Fix.** Both read it, as the other commands do. With it, `id` creates no key, which the service could not read; its error names the command that does.
- **Cost.** On a machine with the package, a first `lumen id` for another node needs `--data-dir`.
- **Tests.** `TestCommandsFallBackToThePackagedConfiguration`. It asserted the faulty behavior, and now asserts the key and the exit codes.
