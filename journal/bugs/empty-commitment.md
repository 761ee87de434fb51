# `check --commitment ''` passed on a machine without the data

**Found by** an independent tester (a model) of the clients.

**How it showed.** A script's variable was not set. The key alone was checked, and the command exited with 0.

**Cause.** An empty flag was taken for one that was left out.

**Fix.** Every command but a node's refuses an empty flag, except the few for which nothing is a value, such as `--labels`. A first fix listed the flags of two commands.
It missed `--tenant ''`, with which an admin key shared a tenant's border with all, and `--layer` and `--api-key`. The API refuses an empty `data`, `key`, `region` or `site`
in a server's edit, an empty `data` or `key` in its enrolment, and an admin key's empty `Regioncheck-Tenant`. The Node client no longer drops `data: undefined`.

**Cost.** A script must leave out what it has no value for. In Go an empty string and a field that is left out are the same, so a program must check the verdict's `Proof`.

**Test.** `TestAnUnsetVariableDropsNoPartOfACheckOrAnEdit`, the mistakes in `api/mistakes_linux_test.go`, and "a refusal comes back with its code" in `sdk/typescript/test/client.test.ts`.
