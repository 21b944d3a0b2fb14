.PHONY: compiled simulation whole-runs e2e commands
.PHONY: quick core stories other-modules short-audit packages quick-model timed backlog scenes promises attacks floods simulate needs image regressions audit audit-all build test lint model bench demo release clean mutants

# Tests turn on the core's costly audits and the named crash points.
TAGS := invariants,crashpoints
# Many tests run a whole network, so each package gets about five cores, or the machine.
PACKAGES_AT_ONCE ?= $(shell echo $$((($$(nproc) + 4) / 5)))
# A test that starts processes takes about a core under the race detector, so Go's default would fill the machine.
TESTS_AT_ONCE ?= $(shell echo $$((($$(nproc) + 10) / 6)))
VERSION := $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
export PATH := $(PATH):$(CURDIR)/bin/tools

build:
	go build -o bin/ ./cmd/belay ./meridian

demo: build
	bin/meridian up

# Three chains on go-ethereum, with no code for Belay, through finality, a rollback and a halt. The first run builds geth.
.PHONY: demo-stock
demo-stock:
	go test -v -count 1 -timeout 30m -run '^TestStockRollups$$' ./test/e2e

# Pauses and kills each of a chain's programs before each step of a rebuild, on go-ethereum: 360 rounds.
.PHONY: rebuild-faults
rebuild-faults: contracts/node_modules
	go test -v -count 1 -timeout 120m -parallel $$((($$(nproc) + 1) / 2)) -run '^TestARebuildOutlastsAFault' ./test/e2e -every-step

TEST_INPUTS := needs examples/viem/node_modules contracts/node_modules clients/typescript/dist
# Kinds of test run side by side, if there are cores for that.
SIDE_BY_SIDE = $(MAKE) --keep-going --output-sync=target --jobs=$(shell echo $$((($$(nproc) + 7) / 8)))

# All that CI runs, in stages. A validator rightly acts on a node that is unheard for a second, so a test in real time
# fails if it is starved. Work that takes every core it can get therefore has a stage of its own.
STAGES := stage-computing stage-whole-runs stage-real-time stage-heavy-stories timed
.PHONY: $(STAGES) beside-e2e fake-clock-stories light-stories shake
test: $(TEST_INPUTS)
	@failed=0; for stage in $(STAGES); do \
		began=$$(date +%s); $(MAKE) --keep-going --jobs=1 $$stage RACE=-race || failed=1; \
		echo "$$stage took $$(($$(date +%s) - began)) s."; \
	done; exit $$failed

stage-computing:
	$(SIDE_BY_SIDE) quick-model simulation fake-clock-stories compiled core lint
# These judge real processes against the promises' times. Meridian's nodes would also take the cores from other tests.
stage-whole-runs:
	$(SIDE_BY_SIDE) whole-runs short-audit
# The tests of e2e and of the commands mostly wait, so all the rest of the stage goes on beside them.
stage-real-time:
	$(SIDE_BY_SIDE) e2e commands beside-e2e
beside-e2e:
	$(MAKE) --keep-going --jobs=1 packages other-modules light-stories
stage-heavy-stories:
	$(MAKE) stories ONLY=heavy

# The answer for a developer: no race detector, and none of the tests that take minutes of real time.
quick: $(TEST_INPUTS)
	$(SIDE_BY_SIDE) simulation fake-clock-stories core lint other-modules
	$(SIDE_BY_SIDE) light-stories commands packages AT_ONCE=$$(($$(nproc) * 3 / 2))

# Fills Go's build cache, so that no compiler runs beside the tests of the later stages.
compiled: build
	@go test $(RACE) -tags $(TAGS) -run '^$$' $(PACKAGES) ./meridian ./test/e2e ./cmd/belay >/dev/null
	go test $(RACE) -tags $(TAGS),twoworlds -c -o /dev/null ./test/stories
	go test -tags timed -c -o /dev/null ./test/stories
	go test -c -o /dev/null ./test/stories
	go -C tools/geth tool -n geth
	go -C tools/s3 tool -n versitygw

GO_TEST = go test -tags $(TAGS) -timeout 30m

# These packages start no goroutine, so the race detector would only slow them, eightfold.
CORE := ./internal/safety ./internal/raftlog/protocol
core:
	$(GO_TEST) $(CORE)

simulation:
	$(GO_TEST) $(RACE) ./test/simulation

whole-runs:
	$(GO_TEST) $(RACE) ./meridian

e2e:
	$(GO_TEST) $(RACE) -parallel $$((($$(nproc) + 4) / 3)) ./test/e2e

commands:
	$(GO_TEST) $(RACE) -parallel $(TESTS_AT_ONCE) ./cmd/belay

# Every package that has no target of its own, with the slowest first.
WITH_A_TARGET := $(CORE) ./test/simulation ./meridian ./test/e2e ./cmd/belay ./test/stories
SLOWEST := ./internal/ingest/digest ./internal/ethrpc ./internal/logindex/fill ./internal/cluster ./internal/verdict
PACKAGES = $(SLOWEST) $(filter-out $(shell go list $(WITH_A_TARGET)),$(shell go list ./...))
packages:
	@$(GO_TEST) $(RACE) -p $(PACKAGES_AT_ONCE) -parallel $(TESTS_AT_ONCE) $(PACKAGES)

# RUN=^TestRestore selects the stories of one subject.
stories:
	scripts/stories.sh $(RACE) -tags $(TAGS),twoworlds
fake-clock-stories:
	$(MAKE) stories ONLY=fake
light-stories:
	$(MAKE) stories ONLY=light

other-modules:
	npm test --prefix clients/typescript
	go -C tools/image test ./...
	go -C tools/asm test ./...
	go -C tools/kubernetes test ./...
	go -C audit test ./rules

short-audit:
	$(MAKE) audit AUDIT=-short

quick-model:
	nice spec/check.sh --quick

# The tests that are timed against the promises. They come last, and one kind at a time, as a busy machine would fail
# them. Each starts once the cores are idle: see scripts/await-idle.sh.
TIMED_CORES := 16
# Their files are in memory if there is room. A disk that stalls is a fault, which their limits would not know of.
IN_MEMORY = $(shell findmnt -bnro AVAIL,OPTIONS /dev/shm 2>/dev/null | awk '$$1 > 8e9 && !/noexec/ { print "TMPDIR=/dev/shm"; exit }')
timed:
	@if [ $$(nproc) -lt $(TIMED_CORES) ]; then \
		echo "Left out the timed tests (make backlog attacks scenes): they need $(TIMED_CORES) cores, and this machine has $$(nproc)."; \
	else \
		export BELAY_WAITED=$$(mktemp); trap 'rm "$$BELAY_WAITED"' EXIT; \
		$(MAKE) --keep-going --jobs=1 backlog attacks scenes; \
	fi

# Plays tests 40 times, while goroutines rest at random. IN is their package, and RUN selects them. RACE=-race is as in CI.
shake:
	go run ./test/shake $(RACE) -tags $(TAGS),twoworlds -run '$(value RUN)' $(or $(IN),./test/stories)

# Gets the programs that the tests run, or says at once how to.
needs:
	@scripts/needs.sh

lint: bin/golangci-lint
	go vet -tags $(TAGS),floods,overload,timed,twoworlds,scenes ./...
	bin/golangci-lint run
	cd audit && ../bin/golangci-lint run

# Breaks the safety core in many ways, and fails unless its tests notice each.
mutants:
	scripts/mutants.sh
	scripts/guards.sh

# Whole clusters from a seed, in simulated time. SEED=7 replays one, with its trace; SEED=0 SEEDS=100000 runs many.
SEEDS ?= $(if $(SEED),1,1000)
simulate:
	go run ./test/simulation/build -o bin/simulate
	mkdir -p runs
	bin/simulate -seed $(or $(SEED),0) -seeds $(SEEDS) -failures runs/failed-simulations.jsonl $(SIMULATE)

# The linter is pinned in a module of its own, so that Belay's users do not inherit its dependencies.
bin/golangci-lint: tools/go.mod tools/go.sum
	go -C tools build -o ../$@ github.com/golangci/golangci-lint/v2/cmd/golangci-lint

# The S3 server that a workload's archive needs. It too is pinned apart.
bin/versitygw: tools/s3/go.mod tools/s3/go.sum
	go -C tools/s3 build -o ../../$@ github.com/versity/versitygw/cmd/versitygw

# Every chaos seed that has ever failed, one for every two cores. It runs in its folder, so that it prints which met an open bug.
regressions:
	cd meridian && go test -tags regressions -run SeedsThatOnceFailed -parallel $$((($$(nproc) + 1) / 2)) -timeout 60m

# The timed tests of isolation. They need 16 cores with nothing else to do, and take a quarter of an hour.
floods: build
	go test -tags floods -run Isolation -v -count 1 -timeout 30m ./test/stories
	go test -tags floods -run AtPeak -v -count 1 ./meridian
	scripts/flood-run.sh runs/flood

# Narrow links and capped CPU, with each kind of burst, and at 150% and 300% of capacity. It takes half an hour.
.PHONY: overload
overload: build
	go test -tags overload -run 'Narrowest|ACapHolds|OnNearlyFullLinks' -count 1 -p 1 ./meridian ./meridian/internal/fault ./meridian/internal/runner
	scripts/overload.sh

# Hostile chains and nodes, timed against the promises: every story in a file with the tag "timed".
TIMED_STORIES = grep -l '^//go:build timed' test/stories/*.go | xargs grep -ho '^func Test[[:alnum:]_]*' | cut -c6- | paste -sd'|' -
attacks:
	$(IN_MEMORY) BELAY_CLOCK=real RUN="^($$($(TIMED_STORIES)))$$" scripts/stories.sh -tags timed

# The stories that cannot bear the cost of the core's audits, or of the race detector.
backlog:
	scripts/await-idle.sh
	BELAY_CLOCK=real go test -run 'AChainWithALongBacklog|VastBatches|OnlyTheLastPieceOfADigest' -count 1 ./test/stories

# The scenes of meridian/strict. Each takes a minute or two. More than one for every four cores starve when the machine is slow.
scenes:
	$(IN_MEMORY) go test -tags scenes -count 1 -timeout 30m -parallel $$((($$(nproc) + 3) / 4)) ./meridian/strict

# Holds real processes, under load and faults, to meridian/strict/promises-checked.md, with new seeds. See meridian/strict/README.md.
# SEED=7 repeats a run's seeds, SIZE=3 plays three times as many, and CORES=12 sets how much runs at once.
promises: build bin/versitygw clients/typescript/dist
	go build -o bin/ ./meridian/strict
	scripts/build-with-wrong-clock.sh bin/belay-wrong-clock ./cmd/belay
	scripts/build-next-release.sh bin/belay-next
	bin/strict all $(if $(SEED),-seed $(SEED)) $(if $(SIZE),-size $(SIZE)) $(if $(CORES),-cores $(CORES)) $(if $(ONLY),-only '$(value ONLY)')

# The independent audit: see audit/README.md. AUDIT='-seed 7 -voters 5' passes it flags.
audit: build
	go -C audit build -o ../bin/audit .
	bin/audit $(AUDIT)

# Four full audits at once, each with another seed, and two with five voters. It needs about 10 cores.
AUDIT_SEEDS ?= 1 2 3 4
audit-all: build
	go -C audit build -o ../bin/audit .
	mkdir -p runs/audit
	printf '%s\n' $(AUDIT_SEEDS) | xargs -P 4 -I N sh -c 'bin/audit -seed N -voters $$((5 - N % 2 * 2)) >runs/audit/seed-N.txt 2>&1; \
		status=$$?; grep -E "^(FAIL|audit:|The evidence)" runs/audit/seed-N.txt | sed "s/^/seed N: /"; exit $$status'

# Model-checks the rule for a voter that comes back. It takes minutes, so `make test` uses smaller bounds.
model: needs
	spec/check.sh

%/node_modules: %/package-lock.json | $(if $(shell command -v npm),,needs)
	npm ci --prefix $(@D) --no-audit --no-fund

clients/typescript/dist: clients/typescript/node_modules FORCE
	npm run build --prefix $(@D)

# The micro-benchmarks, then peak, one validator's capacity, and its return. They need about 24 cores.
bench: build
	go test -p 1 -run '^$$' -bench . -benchmem -timeout 60m ./...
	rm -rf runs/peak
	bin/meridian run workloads/peak.yaml --out runs/peak --validator-cores 4
	scripts/capacity.sh runs/capacity
	bin/meridian run workloads/return.yaml --out runs/return --validator-cores 4

release: dist/belay-$(VERSION)-linux-amd64.tar.gz dist/belay-$(VERSION)-linux-arm64.tar.gz
	cd dist && sha256sum $(^F) >SHA256SUMS

dist/belay-$(VERSION)-linux-%.tar.gz: FORCE
	rm -rf $(@:.tar.gz=)
	CGO_ENABLED=0 GOOS=linux GOARCH=$* go build -buildvcs=true -trimpath -ldflags '-s -w' -o $(@:.tar.gz=)/bin/ ./cmd/belay ./meridian
	scripts/pack-release.sh $(@:.tar.gz=)

# A container image, which needs no container engine to build. `docker load -i dist/belay-image.tar` names it belay:latest.
IMAGE_ARCH ?= $(shell go env GOARCH)
image:
	CGO_ENABLED=0 GOOS=linux GOARCH=$(IMAGE_ARCH) go build -buildvcs=auto -trimpath -ldflags '-s -w' -o dist/image/ ./cmd/belay
	go -C tools/image run . -binary $(CURDIR)/dist/image/belay -arch $(IMAGE_ARCH) -version $(VERSION) -out $(CURDIR)/dist/belay-image.tar

clean:
	rm -rf bin dist

FORCE:
