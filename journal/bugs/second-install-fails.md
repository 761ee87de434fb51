# CI failed in a checkout where it had already run

**Found by** a tester (a model), once.

**Cause.** `go list ./...` found the generated bindings in `dist`, which import a module that ours does not have.

**Fix.** `go.mod` tells Go's patterns to ignore `dist`.
