# Programs that the tests run. Those that Debian lacks are installed into bin/tools.
DEBIAN_TOOLS := ffmpeg:ffmpeg chromium:chromium mpv:mpv nginx:nginx-light promtool:prometheus tc:iproute2 ps:procps gcc:build-essential
TOOLS        := $(CURDIR)/bin/tools
LINT_VERSION := v2.16.0
# These tests hold real nodes to real deadlines, so each package has the machine and its disk to itself.
DAEMONS      := ./internal/offer/ap ./internal/rollout/fleet ./internal/keep/origin ./tablet
TOWNS        := ./internal/lab/demo ./internal/lab/drill ./internal/lab/field ./test/disks ./test/outside ./test/players
# LANES=2 runs the two lists side by side, which nearly halves the time. It is off because the towns' writes can stall
# the daemons' syncs for seconds. Turn it on with 32 processors and a fast disk. See journal/unsteady-tests.md.
LANES        ?= 1
# What the daemons are made of, and share between goroutines. These and DAEMONS run under the race detector, which needs gcc.
DAEMON_PARTS := $(addprefix ./internal/,offer/agent api/apapi keep/backup keep/blob rollout/console api/fleetapi api/multiplex api/originapi keep/origin/*/ offer/store api/trust api/wire)
# The tests that show open bugs run last, by themselves. See internal/base/known.
KNOWN         = $(sort $(dir $(shell find ./cmd ./internal ./tablet ./test -name 'known*_test.go')))
GO_TEST      := go test -timeout 20m -skip '^TestKnownIssue'
PLATFORMS    := amd64 arm64 armv7 mipsle android
VERSION      ?= $(shell git describe --tags --always --dirty)

export PATH := $(PATH):/usr/sbin:/sbin:$(TOOLS)/bin:$(TOOLS)/seaweedfs/bin

.PHONY: build test test-daemons test-towns known tools debian-packages lint dist $(PLATFORMS:%=dist-%) clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

test: tools
	@others=$$(go list ./... | grep -vxF "$$(go list $(DAEMONS) $(TOWNS) $(DAEMON_PARTS))") || exit; status=0; \
		$(GO_TEST) $(TESTFLAGS) $$others || status=1; \
		$(GO_TEST) -race $(TESTFLAGS) $(DAEMON_PARTS) || status=1; \
		$(MAKE) -s -k -j$(LANES) test-daemons test-towns || status=1; \
		$(MAKE) -s known || status=1; \
		exit $$status

test-daemons:
	$(GO_TEST) -race -p 1 $(TESTFLAGS) $(DAEMONS)

test-towns:
	$(GO_TEST) -p 1 $(TESTFLAGS) $(TOWNS)

# Prints each open bug. It fails if one no longer shows, or if a test's set-up fails.
known: tools
	@said=$$(go test -timeout 10m -v -run '^TestKnownIssue' $(TESTFLAGS) $(KNOWN) 2>&1) || { printf '%s\n' "$$said"; exit 1; }; \
		printf '%s\n' "$$said" | grep -o 'KNOWN ISSUE .*'

tools:
	@missing=$$($(MAKE) -s debian-packages); test -z "$$missing" || \
		{ echo "The tests need more programs. On Debian: sudo apt-get install $$missing"; exit 1; }
	@command -v weed >/dev/null || command -v micromamba >/dev/null || \
		{ echo "The tests need SeaweedFS. Put weed on PATH, or micromamba so that make can install it."; exit 1; }
	@command -v weed >/dev/null || micromamba create -q -y -p $(TOOLS)/seaweedfs -c conda-forge seaweedfs

# Prints the Debian packages whose programs are missing.
debian-packages:
	@for tool in $(DEBIAN_TOOLS); do command -v $${tool%:*} >/dev/null || printf '%s ' $${tool#*:}; done

lint:
	@command -v golangci-lint >/dev/null || \
		GOBIN=$(TOOLS)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)
	env golangci-lint run

dist: $(PLATFORMS:%=dist-%)
	cd dist && sha256sum roadside-$(VERSION)-*.tar.gz > SHA256SUMS

$(PLATFORMS:%=dist-%): SYSTEM = linux
$(PLATFORMS:%=dist-%): ARCH = $*
$(PLATFORMS:%=dist-%): PROGRAMS = ...
$(PLATFORMS:%=dist-%): NAME = roadside-$(VERSION)-$(SYSTEM)-$(ARCH)
dist-mipsle: PROGRAMS = roadside-ap
dist-android: SYSTEM = android
dist-android: ARCH = arm64
dist-android: PROGRAMS = roadside-tablet
# Routers' MIPS cores have no floating point, and OpenWrt's kernels don't emulate it.
$(PLATFORMS:%=dist-%): dist-%:
	rm -rf dist/$(NAME)
	CGO_ENABLED=0 GOOS=$(SYSTEM) GOARCH=$(subst armv7,arm,$(ARCH)) GOARM=7 GOMIPS=softfloat \
		go build -trimpath -buildvcs=true -ldflags '-s -w' -o dist/$(NAME)/ ./cmd/$(PROGRAMS)
	cp -r LICENSE README.md deploy docs dist/$(NAME)/
	tar -C dist --owner=0 --group=0 -czf dist/$(NAME).tar.gz $(NAME)
	rm -r dist/$(NAME)

clean:
	rm -rf bin dist
