# `check --commitment ''` passed on a machine without the data

**Found by** an independent tester (a model) of the clients.

**How it showed.** A script's variable was not set. The key alone was checked, and the command exited with 0.

**Cause.** An empty flag was taken for one that was left out.

**Fix.** `check` refuses an empty `--commitment`, `--context`, `--expect-address` or `--key`, and `fleet change` an empty `--country`, `--site`, `--key` or `--data`.

**Cost.** A script must leave out a flag that it has no value for.

**Test.** `TestAnUnsetVariableDropsNoPartOfACheckOrAnEdit`.
