export GOEXPERIMENT := simd
export CGO_ENABLED := 0

GOLANGCI_LINT := bin/golangci-lint-v2.15.0
NODE_MODULES := e2e/typescript/node_modules
TSC := npx --yes --package typescript@7.1.2 tsc
PYTHON_TOOLS := $(CURDIR)/bin/python/bin
RUFF_ARGS := --no-cache --config clients/python/pyproject.toml clients/python examples
SCRIPTS := faults journal/index.py internal/lab/imports peers
# The tests of these packages compute for long, and need no quick answers. So CI runs them at a low priority.
COMPUTING := backup base/admission consistency/mirror controller index/shard index/vector/... ingest/importer lab/sim store/permissions
CONCURRENT := audit/... base/admission cluster/... consistency/... fanout node store store/feed store/raftlog store/replica text/embed/endpoint \
	gateway gateway/audit gateway/credential gateway/lanes gateway/read/... gateway/sockets gateway/write \
	index index/access index/blobstore index/names index/pages index/segment/... index/sets
CONCURRENT_COMPUTING := base/admission consistency/mirror gateway/read/...
internal = $(addprefix ./internal/,$(1))
# without lists the packages of the first patterns that are not among those of the second.
without = $$(go list $(1) | grep -vxF "$$(go list $(2))")
# A script finds an earlier release's binary in one of these variables. Only those that some script names are built.
EARLIER_RELEASES := RELEASE_012=bf3c720 PREVIOUS=d8c5631a RELEASE_031=768fb053 RELEASE_040=5c4910b0
NEEDED_RELEASES := $(foreach release,$(EARLIER_RELEASES),$(if $(shell grep -rlw --include '*.py' $(firstword $(subst =, ,$(release))) faults),$(release)))
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unversioned)
RELEASE = picket-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)

.PHONY: build test test-build test-computing test-timed test-clusters s3 connect kubernetes
.PHONY: race race-build race-packages race-computing race-shard race-cluster python faults demo lint typecheck release docs records proto

build:
	go build -o bin/picket ./cmd/picket

# The tests of whole clusters come last, with the processors to themselves, and run even if others have failed.
test:
	$(MAKE) --keep-going --jobs 1 test-computing test-timed test-clusters

test-computing:
	go test -count 1 -timeout 60m $(call internal,$(COMPUTING))

test-timed:
	go test -count 1 -timeout 60m $(call without,./...,./e2e/... $(call internal,$(COMPUTING)))

test-clusters:
	go test -count 1 -timeout 120m -p 1 ./e2e/...

# Compiles what the tests run, with and without the planted bugs.
test-build:
	go test -count 1 -run '^$$' ./...
	go build -tags planted -o /dev/null ./cmd/picket

# Tests the archive against a real S3 server. It needs micromamba.
s3: bin/seaweedfs
	PICKET_TEST_WEED=$(CURDIR)/bin/seaweedfs/bin/weed go test -count 1 -run S3 ./internal/archive ./e2e

# Tests picket connect against a real domain controller and file server, each package in a network namespace of its own.
# It needs root, iproute2, and Debian's samba-ad-dc, samba-ad-provision and slapd.
connect:
	printf '%s\n' '-skip AShare/(nights|moves) ./e2e/connect/... ./internal/lab/sambatest' '-run AShare/moves ./e2e/connect' \
		'-run /nights/windows ./e2e/connect' '-run /nights/unix ./e2e/connect' | \
		xargs -L 1 -P 4 go test -count 1 -tags samba -exec "unshare --net sh -c 'ip link set lo up && exec \"\$$@\"' -"

# Installs the chart on a real control plane, and runs its pods as processes. It needs root, iproute2 and micromamba.
# Each test has a control plane and twelve nodes, so it gets four processors.
kubernetes: bin/kubernetes
	PATH="$(CURDIR)/bin/kubernetes/bin:$$PATH" go test -count 1 -timeout 30m -parallel $$((($$(nproc) + 3) / 4)) -tags kubernetes ./e2e/kubernetes

bin/kubernetes:
	micromamba create --yes --quiet --prefix $(CURDIR)/$@ --channel conda-forge \
		kubernetes-server=1.34 kubernetes-client=1.34 kubernetes-helm=4 etcd

bin/seaweedfs:
	micromamba create --yes --quiet --prefix $(CURDIR)/$@ --channel conda-forge seaweedfs

# Runs the race detector, which needs a C compiler, on the packages with concurrency and then on a cluster under load and faults.
# Of the shard's tests it runs those that search during changes, since the rest take it half an hour of CPU.
# With more tests at once, it stalls a process for longer than a store's election takes.
race: race-packages race-computing race-shard race-cluster
race-build race-packages race-computing race-shard race-cluster: export CGO_ENABLED := 1
# By default the detector maps its memory afresh for each large buffer, and the page faults stall a replica for seconds.
race-packages race-computing race-shard race-cluster: export GORACE := clear_shadow_mmap_threshold=67108864

race-packages:
	go test -race -count 1 -parallel 4 -timeout 30m $(call without,./client $(call internal,$(CONCURRENT)),$(call internal,$(CONCURRENT_COMPUTING)))

race-computing:
	go test -race -count 1 -parallel 4 -timeout 60m $(call internal,$(CONCURRENT_COMPUTING))

race-shard:
	go test -race -count 1 -timeout 60m ./internal/index/shard -run 'During|Eras|Bound|Damage|Adopted|MergeIsMadeOnce|^TestAgreesWithNaiveTwin/^[0-5]-2000$$'

# Compiles what race-packages and race-cluster run.
race-build:
	go test -race -run '^$$' ./client $(call internal,$(CONCURRENT))
	go build -race -o bin/picket-race ./cmd/picket

# The run's record and logs stay in RACE_DIR.
RACE_DIR ?= $(CURDIR)/bin/race
race-cluster:
	go build -race -o bin/picket-race ./cmd/picket
	rm -rf $(RACE_DIR) && mkdir $(RACE_DIR)
	PICKET_ROOMY_DISK=$(RACE_DIR) GORACE="$(GORACE) log_path=$(RACE_DIR)/report" \
		bin/picket-race chaos --dir $(RACE_DIR)/cluster --duration 1m --documents 400 --queries 40 --writes 20 \
		--faults kill,restart,pause,pause-shard,partition,empty-disk,reshard,copies,load,holds
	! cat $(RACE_DIR)/report.* 2>/dev/null

# Lints the Python client, checks its types, and tests its built wheel against a real cluster. It needs micromamba.
python: build $(PYTHON_TOOLS)
	$(PYTHON_TOOLS)/ruff check $(RUFF_ARGS)
	$(PYTHON_TOOLS)/ruff format --check $(RUFF_ARGS)
	$(PYTHON_TOOLS)/mypy --strict --cache-dir bin/mypy clients/python/src examples
	$(PYTHON_TOOLS)/python -m pip install --quiet --no-index --no-deps --no-build-isolation --force-reinstall ./clients/python
	PICKET=$(CURDIR)/bin/picket PICKET_ROOMY_DISK=$${TMPDIR:-/tmp} $(PYTHON_TOOLS)/python -B -m pytest -q -p no:cacheprovider clients/python

# Runs the scripts that show the open bugs, each of which is expected to fail. It needs root and iproute2.
faults: python $(foreach release,$(NEEDED_RELEASES),bin/picket-$(lastword $(subst =, ,$(release))))
	$(PYTHON_TOOLS)/ruff check --no-cache --config faults/ruff.toml $(SCRIPTS)
	$(PYTHON_TOOLS)/ruff format --check --no-cache --config faults/ruff.toml $(SCRIPTS)
	$(PYTHON_TOOLS)/mypy --strict --cache-dir bin/mypy faults/run.py faults/catalog.py journal/index.py faults/lib.py faults/browser.py internal/lab/imports
	$(PYTHON_TOOLS)/mypy --strict --ignore-missing-imports --cache-dir bin/mypy peers
	$(PYTHON_TOOLS)/python faults/catalog.py --check
	$(foreach release,$(NEEDED_RELEASES),$(subst =,=$(CURDIR)/bin/picket-,$(release))) $(PYTHON_TOOLS)/python faults/run.py

# An earlier release, by its commit.
bin/picket-%:
	source=$$(mktemp -d) && git archive $* | tar -x -C $$source && go build -C $$source -o $(CURDIR)/$@ ./cmd/picket && rm -r $$source

$(PYTHON_TOOLS): clients/python/environment.yml
	rm -rf $(@D)
	micromamba create --yes --quiet --prefix $(@D) --file $<

demo: build
	bin/picket demo

# Between them, the two passes see both sides of each build tag.
lint: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) run --allow-parallel-runners
	GOEXPERIMENT= $(GOLANGCI_LINT) run --allow-parallel-runners --build-tags planted

# The console's JavaScript is served as written; this checks its JSDoc types. It needs npm.
typecheck: $(NODE_MODULES)
	$(TSC) --project internal/gateway/adapters/console
	$(TSC) --project e2e/typescript

$(NODE_MODULES): e2e/typescript/package-lock.json
	npm ci --prefix e2e/typescript --no-audit --no-fund

$(GOLANGCI_LINT):
	GOBIN="$(CURDIR)/bin" go install github.com/golangci/golangci-lint/v2/cmd/$(subst -v,@v,$(notdir $@))
	mv bin/golangci-lint $@

release:
	rm -rf dist/$(RELEASE)
	go build -trimpath -ldflags '-X larkmoor.example/picket/internal/base/release.version=$(VERSION)' -o dist/$(RELEASE)/picket ./cmd/picket
	cp -R .dockerignore LICENSE *.md docs examples faults journal packaging dist/$(RELEASE)/
	mkdir -p dist/$(RELEASE)/proto/picket
	cp -R proto/picket/v1 dist/$(RELEASE)/proto/picket/
	tar -C dist -czf dist/$(RELEASE).tar.gz $(RELEASE)
	@echo dist/$(RELEASE).tar.gz

docs:
	go test ./cmd/picket -run Reference -update

# Writes KNOWN_ISSUES.md, the README's summary of it, and the journal's lists. It needs Python 3.11.
records:
	python3 faults/catalog.py
	python3 journal/index.py

proto:
	go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
