GO ?= go
VERSION_FLAGS := -ldflags '-X gossipmap/internal/cli.version=$(shell git describe --always --dirty 2>/dev/null)'
export CGO_ENABLED ?= 0

.PHONY: build demo test test-unit test-simulated test-cluster lint build-geth check-geth test-geth clean

## build: write bin/gossipmap and bin/gossiplab
build:
	$(GO) build $(VERSION_FLAGS) -o bin/ ./cmd/gossipmap ./cmd/gossiplab

## demo: map an emulated network of 600 peers and score the map
demo: build
	bin/gossiplab demo --output out/demo

# These packages run in virtual time, so a lack of CPU cannot fail their tests.
SIMULATED_PACKAGES := /internal/(sweep|verify|lab/(simulator|audittest|budgettest|calibrationtest|findings|hiddentest|inferredtest|relaytest))

# With few cores, the unit tests wait for the simulations, because they would delay the clusters' processes.
TEST_JOB_COUNT ?= $(shell [ "$$(nproc)" -ge 8 ] && echo 3 || echo 2)

## test: run all tests
test:
	$(MAKE) --keep-going -j$(TEST_JOB_COUNT) test-cluster test-simulated test-unit

test-unit:
	$(GO) test -timeout=30m $$($(GO) list ./... | grep -vE '/harness$$|$(SIMULATED_PACKAGES)')
	$(GO) test -tags failpoints ./internal/storage/archive

# These tests use the CPU that the clusters leave idle.
test-simulated:
	nice -n 19 $(GO) test -timeout=50m $$($(GO) list ./... | grep -E '$(SIMULATED_PACKAGES)')

# These tests are never cached, because the cache does not track the programs that they build.
test-cluster:
	$(GO) test -count=1 -timeout=50m ./internal/lab/harness

## lint: run go vet and golangci-lint, with and without failpoints
lint: bin/golangci-lint
	$(GO) vet ./...
	$(GO) vet -tags failpoints ./...
	bin/golangci-lint run
	bin/golangci-lint run --build-tags failpoints

bin/golangci-lint: tools/go.mod tools/go.sum
	$(GO) -C tools build -o ../bin/ github.com/golangci/golangci-lint/v2/cmd/golangci-lint

## build-geth: write bin/gossipmap-geth, whose prober speaks devp2p
build-geth:
	$(GO) -C geth build $(VERSION_FLAGS) -o ../bin/ ./cmd/gossipmap-geth

## check-geth: lint and test the go-ethereum module, with a network of 24 nodes
check-geth: bin/golangci-lint
	$(GO) -C geth vet ./...
	cd geth && ../bin/golangci-lint run
	$(GO) -C geth test -timeout=40m -parallel=16 ./...

## test-geth: map and score GETH_NODES listed go-ethereum nodes and a tenth as many hidden ones, once for each of GETH_SEEDS
GETH_NODES ?= 100
GETH_SEEDS ?= 1 2 3
GETH_FLAGS ?=
test-geth:
	mkdir -p out/geth
	for seed in $(GETH_SEEDS); do \
		CGO_ENABLED=1 $(GO) -C geth test ./cmd/gossipmap-geth -v -count=1 -timeout=90m -run='^TestSweepMapsNetwork$$' -artifacts -outputdir="$(CURDIR)/out/geth" \
			-seed=$$seed -listed-nodes=$(GETH_NODES) -hidden-nodes=$$(($(GETH_NODES) / 10)) -mean-degree=30 -transfers-per-second=1 \
			-default-settings -drop-peers $(GETH_FLAGS) || exit; \
	done

## clean: remove the programs and the demo's output
clean:
	rm -rf bin out/demo
