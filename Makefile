# Programs that the tests run. Those that Debian lacks are installed into bin/tools.
DEBIAN_TOOLS := ffmpeg:ffmpeg chromium:chromium mpv:mpv nginx:nginx-light promtool:prometheus tc:iproute2 nft:nftables ps:procps gcc:build-essential rsync:rsync
TOOLS        := $(CURDIR)/bin/tools
LINT_VERSION := v2.16.0
PLATFORMS    := amd64 arm64 armv7 mipsle android
VERSION      ?= $(shell git describe --tags --always --dirty)
# Where the archives go, and whether their programs name their commit.
DIST         := dist
STAMP        := true

# The tests of publishing run with this ffmpeg, as well as with the one on PATH.
export NEWEST_FFMPEG ?= $(TOOLS)/ffmpeg/bin
export PATH := $(PATH):/usr/sbin:/sbin:$(TOOLS)/bin:$(TOOLS)/seaweedfs/bin

.PHONY: build test known tools debian-packages lint dist $(PLATFORMS:%=dist-%) clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

# Runs all tests side by side. For fewer: make test PACKAGES=./tablet TESTFLAGS='-run Lease -count 5'. See test/run.
test: tools
	go run ./test/run $(TESTFLAGS) $(PACKAGES)

# Prints each open bug. It fails if one no longer shows, or if a test's set-up fails.
known: tools
	go run ./test/run -run '^TestKnownIssue' $(TESTFLAGS) $(sort $(dir $(shell find ./cmd ./internal ./tablet ./test -name 'known*_test.go')))

tools:
	@missing=$$($(MAKE) -s debian-packages); test -z "$$missing" || \
		{ echo "The tests need more programs. On Debian: sudo apt-get install $$missing"; exit 1; }
	@command -v weed >/dev/null || command -v micromamba >/dev/null || \
		{ echo "The tests need SeaweedFS. Put weed on PATH, or micromamba so that make can install it."; exit 1; }
	@command -v weed >/dev/null || micromamba create -q -y -p $(TOOLS)/seaweedfs -c conda-forge seaweedfs
	@test -x $(NEWEST_FFMPEG)/ffmpeg || micromamba create -q -y -p $(TOOLS)/ffmpeg -c conda-forge 'ffmpeg=*=gpl*' || \
		{ echo "The tests need the newest ffmpeg too. Name its folder in NEWEST_FFMPEG, or put micromamba on PATH."; exit 1; }

# Prints the Debian packages whose programs are missing.
debian-packages:
	@for tool in $(DEBIAN_TOOLS); do command -v $${tool%:*} >/dev/null || printf '%s ' $${tool#*:}; done

lint:
	@command -v golangci-lint >/dev/null || \
		GOBIN=$(TOOLS)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)
	env golangci-lint run
	go vet -tags drill ./...

dist: $(PLATFORMS:%=dist-%)
	cd $(DIST) && sha256sum roadside-$(VERSION)-*.tar.gz > SHA256SUMS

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
	rm -rf $(DIST)/$(NAME)
	CGO_ENABLED=0 GOOS=$(SYSTEM) GOARCH=$(subst armv7,arm,$(ARCH)) GOARM=7 GOMIPS=softfloat \
		go build -trimpath -buildvcs=$(STAMP) -ldflags '-s -w' -o $(DIST)/$(NAME)/ ./cmd/$(PROGRAMS)
	cp -r LICENSE README.md CHANGELOG.md deploy docs journal $(DIST)/$(NAME)/
	tar -C $(DIST) --owner=0 --group=0 -czf $(DIST)/$(NAME).tar.gz $(NAME)
	rm -r $(DIST)/$(NAME)

clean:
	rm -rf bin dist
