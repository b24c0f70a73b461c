export CGO_ENABLED := 0

# The date of the last commit orders the versions of packages.
VERSION ?= $(or $(shell TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M%S --format=0.1.0+%cd.%h 2>/dev/null),0.1.0)
PREFIX ?= /usr/local
BIN ?= bin
DEB ?= $(BIN)
# Process 1 of each sandbox, which decoysplice embeds.
GUEST := internal/decoy/sandbox/standalone/standalone.bin

# The commits from which test-upgrade upgrades a lab.
RELEASES := 8d213c5 5e986ed4
RELEASE_BINARIES := $(RELEASES:%=bin/test/release-%/decoysplice)

CORE_COUNT := $(shell nproc)
# Packages of unit tests that run at once, and parallel tests in each.
TEST_JOBS ?= $(shell expr 2 + $(CORE_COUNT) / 16)
# With -trimpath, tests share their compiled packages with `make build` and with other checkouts.
GO_TEST := go test -trimpath -timeout 3h
# Compiles the packages and their tests, without linking.
COMPILE_TESTS := go list -trimpath -test -export
UNIT_TEST := $(GO_TEST) -p $(TEST_JOBS) -parallel $(TEST_JOBS)
# Tests with labs wait in testenv.ReserveCores, which can admit the longest first only if all are waiting.
LAB_TEST := $(GO_TEST) $(shell test $(CORE_COUNT) -ge 16 && echo -p 16 -parallel 256 || echo -p 2 -parallel $(CORE_COUNT))
# The outcomes of these tests depend on the shipped timeouts and vote deadline.
TIMING_TESTS := WithShippedSettings|TestFullMachineFaults|TestFileTimesSurviveALateReplay|TestConsoleAgreesWithWhatAttackersSaw|TheirProxyAndSlotAreCutOffTogether
# These fault tests run a second time, with the shipped timeouts.
SHIPPED_FAULT_TESTS := TestPausedProxyIsTakenOverBeforeItsEviction|TestProxyThatResumesDuringATakeoverForwardsNoInput|TestPartialPartitionLeavesOneOwner|TestFailedPrimaryIsReplacedWithoutReset|TestTakenOverSessionSurvivesItsFullMachine|TestSessionsOutliveTheirStandbysWithoutASwitchProcess|TestReleasedStandbyResumesNoSession
TIMING_JOBS := $(shell expr 1 + $(CORE_COUNT) / 16)
# The simulator would take every core from the labs.
LAB_PACKAGES := $(addprefix ./,$(addsuffix ...,$(filter-out test/simulator/,$(wildcard test/*/))))
# These start first.
SLOW_PACKAGES := $(addprefix ./internal/,decoy/full protocol/ssh/conformance node/controller decoy/emulator/shell)
RACE_PACKAGES := $(SLOW_PACKAGES) $(patsubst %,./internal/%/...,analysis base capture cluster containment dataplane decoy link node protocol session visit)

.PHONY: guest build install install-manual deb demo test test-requirements test-executables test-simulator test-unit test-lab test-timing test-upgrade test-race lint fuzz clean

guest:
	go build -trimpath -tags '' -buildvcs=false -ldflags '-s -w' -o $(GUEST) ./internal/decoy/sandbox/standalone

build: guest
	go build -trimpath -tags embedguest -ldflags '-X decoysplice/internal/base/release.version=$(VERSION)' -o $(BIN)/ ./cmd/...

# Does not rebuild, so that `make && sudo make install` needs no Go for root.
install:
	test -x $(BIN)/decoysplice || $(MAKE) build
	install -D -t $(DESTDIR)$(PREFIX)/bin $(BIN)/decoysplice
	for file in $$(cd deploy/systemd && find . -type f); do \
		install -D -m 644 deploy/systemd/$$file $(DESTDIR)$(PREFIX)/lib/systemd/system/$$file || exit; done
	install -D -m 644 deploy/sysusers.conf $(DESTDIR)$(PREFIX)/lib/sysusers.d/decoysplice.conf
	install -D -m 644 deploy/tmpfiles.conf $(DESTDIR)$(PREFIX)/lib/tmpfiles.d/decoysplice.conf
	install -D -m 644 -t $(DESTDIR)$(PREFIX)/share/decoysplice deploy/monitoring/alerts.yaml deploy/monitoring/dashboard.json
	$(MAKE) install-manual

# The manual comes with the journal, and with the other files that its pages link to.
install-manual:
	files=$$(find README.md CHANGELOG.md NOTICE docs examples journal $$(grep -ohP '\]\(\.\./\K[^)#]+' docs/*.md) -type f) || exit; \
	for file in $$files; do install -D -m 644 $$file $(DESTDIR)$(PREFIX)/share/doc/decoysplice/$$file || exit; done

deb: build
	rm -rf $(BIN)/staging
	$(MAKE) install DESTDIR=$(BIN)/staging PREFIX=/usr
	VERSION=$(VERSION) GOARCH=$$(go env GOARCH) STAGING_DIRECTORY=$(BIN)/staging \
		go tool -modfile tools/go.mod nfpm package --config deploy/debian/nfpm.yaml --packager deb --target $(DEB)

demo: build
	@scripts/install-packages lab
	@scripts/demo

test: test-simulator test-unit test-lab test-timing
	@echo "Skipped $$(wc -l <bin/test/skipped.txt) tests for unmet requirements; bin/test/skipped.txt lists them."

test-requirements: guest
	scripts/install-packages test
	install -D -m 644 /dev/null bin/test/skipped.txt
	go run -trimpath ./cmd/decoysplice image
	-npm ci --prefix test/e2e/testdata --silent

# Fills the build cache, so that no compiler competes with a test that has timeouts.
test-executables: guest
	$(COMPILE_TESTS) ./cmd/... ./internal/... >/dev/null
	$(COMPILE_TESTS) -tags embedguest $(LAB_PACKAGES) >/dev/null
	CGO_ENABLED=1 $(COMPILE_TESTS) -race -tags embedguest $(RACE_PACKAGES) >/dev/null
	go build -trimpath -tags embedguest,failpoints ./cmd/...

test-simulator: guest
	$(LAB_TEST) ./test/simulator/...

test-unit: test-requirements
	$(UNIT_TEST) $(SLOW_PACKAGES) ./cmd/... ./internal/...

# The tag also applies to the executables that these tests build.
test-lab: test-requirements
	rm -rf bin/test/logs bin/test/durations.txt
	$(LAB_TEST) -tags embedguest -skip '$(TIMING_TESTS)' $(LAB_PACKAGES)

# Waits for all other goals, so that the machine is otherwise idle.
test-timing: test-requirements | $(patsubst test,test-simulator test-unit test-lab,$(filter-out test-timing,$(MAKECMDGOALS)))
	$(GO_TEST) -p $(TIMING_JOBS) -parallel $(TIMING_JOBS) -tags embedguest -run '$(TIMING_TESTS)' ./test/checker ./test/e2e ./test/faults
	$(GO_TEST) -parallel $(TIMING_JOBS) -tags embedguest -run '$(SHIPPED_FAULT_TESTS)' ./test/faults -shipped-timeouts

# Needs the repository's history.
bin/test/release-%/decoysplice:
	mkdir -p $(@D)/source
	git archive --output=$(@D)/source.tar $*
	tar --extract --file=$(@D)/source.tar --directory=$(@D)/source
	$(MAKE) -C $(@D)/source build BIN=$(abspath $(@D)) VERSION=$*
	rm -r $(@D)/source $(@D)/source.tar

test-upgrade: test-requirements $(RELEASE_BINARIES)
	$(GO_TEST) -tags embedguest,upgrade -run TestVisitsOfTheRelease ./test/visits -releases $(abspath bin/test)

# A test executable with cgo cannot be the first process of a sandbox, so it embeds one.
# The race detector empties sync.Pool at random, so only test-unit counts the allocations of an exchange.
# By default it also clears the shadow of each large allocation with mmap, whose page faults take most of the time.
test-race: test-requirements
	GORACE=clear_shadow_mmap_threshold=1073741824 CGO_ENABLED=1 $(UNIT_TEST) -race -tags embedguest -skip TestExchangeAllocatesOnlyItsData $(RACE_PACKAGES)

# The *.sh files run under bash -e, so a failed cd (SC2164) ends them.
lint: guest
	scripts/install-packages lint
	go vet -trimpath -tags embedguest,failpoints ./...
	go tool -modfile tools/go.mod golangci-lint run ./...
	shellcheck .ci/run scripts/* deploy/debian/postinst
	shellcheck --shell=bash --severity=warning --exclude=SC2164 $$(git ls-files '*.sh')
	pyflakes3 $$(git ls-files '*.py')
	mypy --cache-dir=bin/mypy --disallow-untyped-defs --disable-error-code=import tools/promises

# Runs every fuzz target for FUZZ_TIME.
FUZZ_TIME ?= 10m
fuzz:
	scripts/fuzz $(FUZZ_TIME)

clean:
	rm -rf bin $(GUEST)
