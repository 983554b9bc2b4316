SHELL := bash
.SHELLFLAGS := -euo pipefail -c
.DELETE_ON_ERROR:

FUZZ_TIME ?= 10s
PACKAGES ?= ./...
# "timed" or "untimed" limits test-unit and test-race to the packages with or without real timeouts.
TEST_GROUP ?= all

# Tools are built into .tools/ at a pinned version, apart from go.mod. The
# version is part of the path, so changing it installs the tool again.
GOLANGCI_LINT_VERSION := v2.16.0
GOLANGCI_LINT := .tools/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
GOVULNCHECK_VERSION := v1.10.0

HAS_GIT := $(if $(wildcard .git),true,false)
GO_BUILD := CGO_ENABLED=0 go build -trimpath -buildvcs=$(HAS_GIT)

.PHONY: build
build: ## Build bin/nerova, the latest release
	@$(HAS_GIT) || echo "No .git found: building from the files in this directory, without a commit hash."
	$(GO_BUILD) -o bin/nerova ./cmd/nerova

.PHONY: releases
releases: build ## Build bin/nerova, bin/nerova-1 to -5 and -5-pinned from releases.toml, and bin/nerova-6
	scripts/build_releases.sh bin

.PHONY: faulty-builds
faulty-builds: build ## Build validators that misuse their turns, for test networks
	CGO_ENABLED=0 go run ./test/e2e/faultybuild bin failed-turn slow-turn empty-turn expired-flood withheld-bundles slow-bundles junk-bundles \
		equivocating-owner censoring-owner junk-owner selective-owner withholding-relay

.PHONY: install
install: ## Install the latest release in GOBIN
	CGO_ENABLED=0 go install -trimpath -buildvcs=$(HAS_GIT) ./cmd/nerova

.PHONY: dist
dist: ## Build reproducible archives for linux/amd64 and linux/arm64 in dist/
	scripts/dist.sh

.PHONY: demo
demo: releases ## Upgrade a local network twice under load, and check the history
	rm -rf .devnet/demo
	bin/nerova devnet run --directory .devnet/demo --validators 7 --rolling-upgrade --activation-delay 10 \
		--duration 80s --rate 1000 --accounts 10000 --assets 2 \
		--reference-share 0.01 --settlement-share 0.01 --overdraft-share 0.001 --resubmit-share 0.001 \
		--keyed-share 0.01 --resign-share 0.001 --cancel-share 0.001

# Commits are compared by this benchmark, so its flags must not change. Each is
# explicit, so that a new default does not change it either. The initial release
# is two below the latest, so every validator is upgraded twice.
# BENCH_FLAGS adds or overrides flags; docs/devnet.md has examples.
.PHONY: bench
bench: releases ## Measure the latency of a rolling upgrade under skewed load with bursts
	rm -rf .devnet/bench
	bin/nerova devnet run --directory .devnet/bench --validators 7 --operators 7 --power equal \
		--rolling-upgrade --initial-release 4 --activation-delay 10 --block-interval-ms 1000 \
		--duration 80s --rate 3000 --bursts 2 --burst-duration 10s --burst-rate 10000 \
		--accounts 100000 --assets 1 --initial-balance 1000000000 --account-skew 1 --node-skew 0.5 $(BENCH_FLAGS)

.PHONY: bench-fleet
bench-fleet: releases faulty-builds ## Build bin/bench-fleet, which writes fault scenarios, and the validators that they need
	$(GO_BUILD) -o bin/bench-fleet ./benchmarks/fleet
	for name in {slow-disk,half-core,cold}-{4,5,6}; do install benchmarks/fleet/limited_node.sh bin/$$name; done

.PHONY: bench-rejoin
bench-rejoin: releases ## Build bin/bench-rejoin, which measures catch-up and snapshot synchronization
	$(GO_BUILD) -o bin/bench-rejoin ./benchmarks/rejoin

# -mod=mod lets the benchmark's go.mod follow the dependencies of the ledger's.
.PHONY: bench-cometbft
bench-cometbft: ## Build bin/cometbft-bench, which runs the same load on CometBFT
	cd benchmarks/cometbft && $(GO_BUILD) -mod=mod -o ../../bin/cometbft-bench .

# Apart from "test", because compiling and linting CometBFT's dependencies takes minutes.
.PHONY: test-cometbft
test-cometbft: bench-cometbft $(GOLANGCI_LINT) ## Lint and test the CometBFT benchmark
	cd benchmarks/cometbft && ../../$(GOLANGCI_LINT) run && CGO_ENABLED=0 go test -trimpath .

.PHONY: test-unit
test-unit: ## Run the Go tests that start no validator process
	scripts/test_unit.sh $(TEST_GROUP) "$(PACKAGES)"

.PHONY: test-e2e
test-e2e: ## Run the Go tests of validator processes under load and faults
	go test -count=1 -timeout 40m ./test/e2e

.PHONY: test-typescript
test-typescript: build ## Compile and test the TypeScript client (needs Node.js 20.19 or later)
	cd clients/typescript && npm ci --no-audit --no-fund && npm test

# Real validators are held to the 5 s bound on block gaps, so the compiler and
# the other tests must not compete with them for the cores, even under make -j.
.NOTPARALLEL:
.PHONY: test
test: test-typescript test-unit test-e2e ## Run every test

.PHONY: test-race
test-race: ## Run test-unit with the race detector and -short
	scripts/test_unit.sh $(TEST_GROUP) "$(PACKAGES)" -race -short

.PHONY: vet
vet: ## Run go vet
	go vet $(PACKAGES)

.PHONY: lint
lint: vet check-assembly $(GOLANGCI_LINT) ## Run go vet and golangci-lint, and check go.mod and the generated assembly
	$(GOLANGCI_LINT) run $(PACKAGES)
	go mod tidy -diff

.PHONY: compatibility
compatibility: check-api check-guards-quick test-arm64 test-cpu-fallbacks ## Run the compatibility checks that "test" omits

.PHONY: check-api
check-api: ## Check that proto/ does not break clients of the pinned releases
	scripts/check_api.sh

.PHONY: test-arm64
test-arm64: ## Check the vectors and signature verification on arm64 (needs qemu-aarch64)
	CGO_ENABLED=0 GOARCH=arm64 go test -exec qemu-aarch64 -vet=off -short ./protocol ./protocol/trie ./protocol/zip215 ./internal/ledger/conformance ./internal/ledger/sigverify

.PHONY: test-cpu-fallbacks
test-cpu-fallbacks: ## Check signatures and hashing without ADX, BMI2, AVX2 and AVX-512, and without assembly
	GODEBUG=cpu.adx=off,cpu.bmi2=off,cpu.avx2=off,cpu.avx512f=off go test -count=1 -vet=off -short ./protocol/zip215 ./protocol/sha256batch ./internal/ledger/sigverify
	go test -tags purego -vet=off -short ./protocol/zip215 ./protocol/sha256batch ./internal/ledger/sigverify

.PHONY: record-vectors
record-vectors: ## Record the vectors and the configuration of the unreleased protocol version again
	@! grep -q rules/v6/ internal/ledger/conformance/testdata/frozen.sha256 || { echo "Protocol version 6 is frozen." >&2; exit 1; }
	: >internal/ledger/rules/v6/vectors.json >internal/ledger/rules/v6/config.json
	-go test ./internal/ledger/conformance -run 'MatchesVectors|MatchesGoldenFile' >/dev/null
	go test ./internal/ledger/conformance

.PHONY: check-guards
check-guards: ## Check that each compatibility guard fails on an incompatible change to HEAD
	scripts/check_guards.sh

.PHONY: check-guards-quick
check-guards-quick: ## Check that each of those changes still compiles, and run only the fast guards
	scripts/check_guards.sh --quick

.PHONY: check-deploy
check-deploy: ## Test the alert rules and the systemd unit (needs promtool and systemd-analyze)
	scripts/check_deploy.sh

.PHONY: check-iso20022
check-iso20022: ## Read the samples in ISO20022_DIRECTORY, and validate all ISO 20022 output against its schemas (needs xmllint)
	@test -d "$(ISO20022_DIRECTORY)/schemas" || { echo "ISO20022_DIRECTORY must name a directory with schemas/ and samples/" >&2; exit 2; }
	xmllint --version
	NEROVA_ISO20022_DIRECTORY="$$(cd "$(ISO20022_DIRECTORY)" && pwd)" go test -trimpath -count=1 -p 1 ./internal/iso20022
	NEROVA_ISO20022_DIRECTORY="$$(cd "$(ISO20022_DIRECTORY)" && pwd)" go test -trimpath -count=1 -run '^TestISO20022' ./test/e2e

.PHONY: vulncheck
vulncheck: ## Report known vulnerabilities in called code (needs the Go vulnerability database)
	go run golang.org/x/vuln/cmd/govulncheck@$(GOVULNCHECK_VERSION) ./...

.PHONY: format
format: $(GOLANGCI_LINT) ## Format the code and order the imports
	$(GOLANGCI_LINT) fmt $(PACKAGES)

.PHONY: generate
generate: ## Lint and format proto/, and regenerate its Go code
	GOBIN="$(CURDIR)/.tools/protobuf" go -C tools/protobuf install tool
	cd proto && export PATH="$(CURDIR)/.tools/protobuf:$$PATH" && buf format -w && buf lint && buf generate

ASSEMBLY_PACKAGES := sha256batch zip215
generate_assembly = for name in $(ASSEMBLY_PACKAGES); do mkdir -p $(1)/$$name; go -C tools/assembly run . $(1)/$$name; done

.PHONY: generate-assembly
generate-assembly: ## Regenerate the vector kernels from tools/assembly
	$(call generate_assembly,"$(CURDIR)/protocol")

.PHONY: check-assembly
check-assembly: ## Check that the generated kernels are current
	$(call generate_assembly,"$(CURDIR)/.tools/assembly")
	cd .tools/assembly && for file in */*; do cmp $$file ../../protocol/$$file; done

.PHONY: fuzz
fuzz: ## Run each fuzz target in PACKAGES for FUZZ_TIME
	scripts/fuzz.sh $(FUZZ_TIME) $(PACKAGES)

.PHONY: soak
soak: ## Build bin/soak and simulate new seeds; SOAK_FLAGS passes options
	$(GO_BUILD) -o bin/soak ./internal/testnet/sim/soak
	bin/soak $(SOAK_FLAGS)

.PHONY: fault-tail
fault-tail: ## Simulate the latency of 150 validators through a fault; FAULT_TAIL_FLAGS passes options
	go run ./internal/testnet/sim/faulttail $(FAULT_TAIL_FLAGS)

.PHONY: mutations
mutations: ## Check that the simulator catches each injected protocol bug
	go run ./internal/testnet/sim/mutations

.PHONY: mutations-quick
mutations-quick: ## Check the injected bugs that the simulator catches within seconds
	go run ./internal/testnet/sim/mutations quorum_of_exactly_two_thirds lock_ignored vote_sent_before_fsync \
		gate_on_version_of_binary transaction_signatures_unchecked first_sender_fills_block

.PHONY: model
model: ## Check the Spin models of consensus and the restart fence (needs spin and gcc)
	model/check.sh

.PHONY: help
help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / {printf "%-16s %s\n", $$1, $$2}' $(MAKEFILE_LIST)

$(GOLANGCI_LINT):
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
