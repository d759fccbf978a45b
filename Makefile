# Every target first installs the Debian packages that it lacks. `make JOBS=4` overrides the parallelism.
JOBS := $(shell scripts/count-jobs.sh)
CTEST = ctest --parallel $(JOBS) --output-on-failure --no-tests=error --timeout $(TEST_TIMEOUT)

# In seconds. It only ends a test that hangs. The sanitizers make the simulations six to ten times slower.
TEST_TIMEOUT := 600
test-sanitize: TEST_TIMEOUT := 1800

.PHONY: all build-sanitize demo package test test-fast test-current-clients test-known-issues test-rates test-sanitize test-upgrade check-models lint configure clean

# Ninja does the parallel work, and two instances must not share a build directory.
.NOTPARALLEL:

all: configure
	ninja -C build -j $(JOBS) bin/tierq

demo: all
	build/bin/tierq demo

# Writes tierq_*.deb and libtierq-qos-dev_*.deb to build/packages.
package: all
	scripts/install-dependencies.sh package
	cpack --config build/CPackConfig.cmake -B build/packages

test: configure
	scripts/install-dependencies.sh test
	ninja -C build -j $(JOBS)
	$(CTEST) --test-dir build

# Without the campaigns, the suites of long simulations and most tests on real processes.
SLOW_SIMULATIONS := campaign|qos_campaign|qos_scenario|scale|overload|node|health|bench|share
SLOW_LABELS := $(SLOW_SIMULATIONS)|s3_client|cli|testbed|monitoring|independent|upgrade|full_volume|packaging

test-fast: configure
	scripts/install-dependencies.sh test
	ninja -C build -j $(JOBS)
	$(CTEST) --test-dir build --label-exclude '^($(SLOW_LABELS))$$'

# The S3 client tests with the clients' current releases. Does nothing without micromamba.
test-current-clients: all
	scripts/install-dependencies.sh test
	scripts/test-current-clients.sh $(CTEST) --test-dir build

# The slow expected failures, and the tests on real processes that need root. CI does not run them.
PROGRAM_0_6_0 := build/4806fed6/build/bin/tierq

test-known-issues: all $(PROGRAM_0_6_0)
	scripts/install-dependencies.sh known-issues
	ninja -C build -j $(JOBS) bin/qos_campaign bin/fault_campaign
	TIERQ_0_6_0=$(abspath $(PROGRAM_0_6_0)) \
	  /usr/bin/python3 -B -m unittest discover --verbose --start-directory tests/independent/known_issues

# Judges every promise on real processes with saturated disks, and fails if one is broken or not exercised. It needs an
# otherwise idle machine, so CI does not run it.
test-rates: all
	scripts/install-dependencies.sh test
	/usr/bin/python3 -B tests/independent/audit.py local --tierq build/bin/tierq --schedule slow-disks

# A rolling upgrade from each of the last two releases, and a return to it. CI does not run it, because it builds them.
PROGRAM_0_7_0 := build/abdb1ea4/build/bin/tierq

test-upgrade: all $(PROGRAM_0_6_0) $(PROGRAM_0_7_0)
	scripts/install-dependencies.sh test
	/usr/bin/python3 -B tests/storage/upgrade/previous_release_test.py $(PROGRAM_0_6_0) build/bin/tierq
	/usr/bin/python3 -B tests/storage/upgrade/previous_release_test.py $(PROGRAM_0_7_0) build/bin/tierq

# The program of the commit `%`.
build/%/build/bin/tierq:
	git archive --prefix=build/$*/ $* | tar --extract
	$(MAKE) -C build/$*

# The tests under AddressSanitizer and UndefinedBehaviorSanitizer. The two campaigns stand in for the long simulations of
# the shipped scenarios, which would take a third of the time.
#
# CTest starts the longest tests first if it has their durations, so it gets those of the release build. A failed pointer
# check raises SIGILL (see CMakePresets.json). For the allocation's whole stack in a report, run the test by itself.
TEST_DURATIONS := Testing/Temporary/CTestCostData.txt

test-sanitize: build-sanitize
	if [ -f build/$(TEST_DURATIONS) ]; then install -D -m 644 build/$(TEST_DURATIONS) build-sanitize/$(TEST_DURATIONS); fi
	ASAN_OPTIONS=handle_sigill=1:malloc_context_size=3 UBSAN_OPTIONS=print_stacktrace=1 \
	  $(CTEST) --test-dir build-sanitize --label-exclude '^(scale|qos_scenario)$$'

build-sanitize:
	scripts/install-dependencies.sh build test
	cmake --preset sanitize --log-level=WARNING
	ninja -C build-sanitize -j $(JOBS)

check-models:
	scripts/install-dependencies.sh test
	scripts/check-models.sh $(JOBS)

lint: configure
	scripts/install-dependencies.sh lint
	scripts/lint.sh $(JOBS)

configure:
	scripts/install-dependencies.sh build
	cmake --preset release --log-level=WARNING

clean:
	rm -rf build build-sanitize
