# Each target does its own set-up: see docs/install.md.

# Tests that start clusters share the machine's cores by themselves: see internal/lab/cores. These keep enough of them waiting.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))
# A package that runs this long, its waits for cores included, has hung, and prints where.
TEST_TIMEOUT ?= $(shell [ $$(nproc) -ge 16 ] && echo 40m || echo 60m)
# Packages start in this order, which has the longest first.
PACKAGES ?= $(addprefix ./internal/,scenario router/differential router host scenario/... changes/capture backup control postgres release) ./...
# Those whose tests start no cluster, and the demo's sale through a lost zone. The election has no goroutines to race.
RACE_PACKAGES ?= ./internal/lab/dev/demo $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | grep -v 'devtest\|controltest\|/election \[\|/sim \[' | cut -d' ' -f1)
GO_TEST = go test -count=1 -p $(TEST_JOBS) -timeout $(TEST_TIMEOUT) $(TEST_FLAGS)
PREFIX ?= $(shell [ $$(id -u) -eq 0 ] && echo /usr/local || echo "$$HOME/.local")
BINARY ?= bin/zoneproof
# What --version prints after the release. It is empty outside a git checkout.
COMMIT ?= $(shell [ -e .git ] && git rev-parse --short=12 HEAD)
STAMP = -X main.commit=$(COMMIT)

.PHONY: binary build test test-steps race demo bench lint dist install release-binary test-setup clean

build: binary
	@$(BINARY) setup
	@scripts/haproxy-bin >/dev/null || echo "No HAProxy: clusters will have no front door, and its tests will fail." >&2

binary:
	go build -ldflags='$(STAMP)' -o $(BINARY) ./cmd/zoneproof

test: build test-setup
	$(GO_TEST) $(PACKAGES)

# The simulation gets one thread, since the detector can crash if two fire a simulated clock's timers (go.dev/issue/78156).
race: build
	$(GO_TEST) -race -short $(RACE_PACKAGES)
	$(GO_TEST) -race -short -cpu 1 -parallel 1 ./internal/sim

# Loses each process in each way at each stage of a step between shards, and of a shard's join.
test-steps: build
	go test ./internal/scenario/moves -timeout 30m -run 'SurviveLosses|TestAShardJoins' -every-fault

demo: build
	$(BINARY) dev demo

bench: build
	$(BINARY) dev bench $(BENCH_FLAGS)

# A cache that checkouts share would report on the files of another.
lint: export GOLANGCI_LINT_CACHE = $(CURDIR)/bin/lint-cache
lint:
	go vet -tags stoppoints $(PACKAGES)
	go vet -C internal/drivers -modfile=river.mod with_river.go
	bin=$$(scripts/conda-install lint golangci-lint golangci-lint=2.12) && "$$bin/golangci-lint" run $(PACKAGES)
	bin=$$(scripts/conda-install shellcheck shellcheck shellcheck) && "$$bin/shellcheck" scripts/* .ci/run
	$$(scripts/python-bin) -m mypy --config-file internal/drivers/python/mypy.ini --cache-dir bin/mypy-cache internal/drivers/python
	$$(scripts/node-bin) internal/drivers/node/node_modules/typescript/bin/tsc -p internal/drivers/node --noEmit
	$$(scripts/javac-bin) -Xlint:all,-path -Werror -cp "$$(scripts/jdbc-bin):$$(scripts/hikari-bin)" -d bin/classes internal/drivers/java/*.java

dist: release-binary
	scripts/dist bin/release/zoneproof bin/dist

install: release-binary
	scripts/install bin/release/zoneproof "$(DESTDIR)$(PREFIX)"

release-binary:
	go build -trimpath -ldflags='-s $(STAMP)' -o bin/release/zoneproof ./cmd/zoneproof

# A tool that is missing fails only the tests that need it.
test-setup:
	@for tool in registry minio promtool chromium python node javac jdbc hikari; do scripts/$$tool-bin >/dev/null || echo "No $$tool: its tests will fail." >&2; done
	@[ -e .git ] || echo "No git history: the test that opens each release's data will be skipped." >&2

clean:
	rm -rf bin
