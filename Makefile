GO ?= go
GOLANGCI_LINT ?= $(GO) run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.12.2

# Build and test what is shipped, which has no C in it. It also compiles in half the time.
export CGO_ENABLED := 0

# The linter runs vet.
# With -short the two longest random tests play a third of their cases. .ci/run plays them all.
# Many tests mostly wait for timers, so a small machine runs more at once than it has cores. A large one runs fewer:
# most tests start a cluster, and hundreds of clusters at once stall each other.
at_least = $(shell share=$$(($$(nproc) / 4)); echo $$((share > $(1) ? share : $(1))))
# The compiler needs a fifth less time if it collects its garbage less often. Tests, and the nodes that they start, keep their own settings.
GO_TEST = GOGC=400 $(GO) test -exec 'env -u GOGC' -p $(call at_least,3) -parallel $(call at_least,6) -short -vet=off

# These tests each take seconds of a processor, and together half of all. They are in test-long, and not in test.
LONG = ^($(shell paste -sd '|' .ci/long-tests))$$

.PHONY: build test test-crowded test-quiet test-long test-api test-known lint cross test-arm64 demo promises sdk test-sdk package image clean

# Builds bin/regioncheck and bin/regionlab.
build:
	GOGC=400 $(GO) build -o bin/ ./cmd/...

# This fills a link in real time. On crowded cores, those would be full before the link.
FULL_LINK = TestReadsLeaveAFullLinkToSaves/real_sockets

test: test-crowded
	@$(MAKE) --no-print-directory --old-file build test-quiet

# Built first, the programs are not compiled again by the tests that start them.
# The ledger's tests take longest, and those of released files mostly wait, so they go first.
test-crowded: build
	@$(GO_TEST) -skip '$(LONG)|$(FULL_LINK)' ./internal/ledger ./internal/released \
		$$($(GO) list ./... | grep -vxE 'regioncheck/(api|cmd/regionlab|internal/(ledger|released))')

# These need cores that nothing else uses. The scenario smoke needs most of two, and checks that wait for one are not confirmed.
test-quiet: build
	$(GO_TEST) -run '$(FULL_LINK)' ./internal/ledger
	$(GO_TEST) ./cmd/regionlab

test-long: build
	@$(GO_TEST) -run '$(LONG)' $$(grep -rlwFf .ci/long-tests --include '*_test.go' ./client ./cmd/regioncheck ./evidence ./examples ./internal ./lab ./packaging ./prover | xargs dirname | sort -u)

# Holds a real cluster to the OpenAPI description. It is not part of test, since the validator takes as long to compile
# as both programs, even without inlining and debug data.
test-api:
	$(GO_TEST) -gcflags='github.com/pb33f/...=-l -dwarf=false' ./api

# Each of these tests passes only while the open bug that it names still shows.
test-known:
	$(GO_TEST) -tags known -run '^TestKnown' $$(grep -rl --include '*_test.go' '^//go:build.*known' ./api ./client ./evidence ./internal ./prover | xargs dirname | sort -u)

# The linter's cache holds absolute paths, so checkouts that share one get each other's findings.
lint: export GOLANGCI_LINT_CACHE := $(CURDIR)/dist/lint-cache
lint:
	$(GOLANGCI_LINT) run --allow-parallel-runners ./...

# The prover, the agent and the command line also run on macOS and Windows.
cross:
	GOOS=darwin GOARCH=arm64 $(GO) build -o dist/darwin-arm64/ ./cmd/regioncheck
	GOOS=windows GOARCH=amd64 $(GO) build -o dist/windows-amd64/ ./cmd/regioncheck

# `verify` compares the judge's results bit for bit, on any processor, and auditors compare hashes. This needs qemu-user.
test-arm64:
	GOARCH=arm64 $(GO) test -exec qemu-aarch64 -run SameEverywhere ./internal/geo/judge ./internal/geo/region

demo: build
	bin/regionlab demo

# Checks the four promises from outside, under faults, in about seven minutes on 32 cores. See docs/lab/promises.md.
# PREVIOUS is the last release's program, for the upgrade.
promises:
	rm -rf dist/promises
	$(GO) run ./lab/promises local --dir dist/promises --previous "$(PREVIOUS)"

# Builds the TypeScript package and the wager example. It needs Node 20.19 or later.
sdk: node_modules/.package-lock.json
	npm run build

# Tests them and the console. It also needs chromium on PATH, or its path in $CHROMIUM.
test-sdk: build sdk
	npm run lint
	npm test

node_modules/.package-lock.json: package-lock.json
	npm ci --ignore-scripts --no-audit --no-fund

# Writes a tarball and a .deb to dist/.
package:
	GO=$(GO) packaging/build.sh dist

# Writes a container image to dist/. It needs umoci.
image:
	GO=$(GO) packaging/image.sh dist

clean:
	rm -rf bin dist
