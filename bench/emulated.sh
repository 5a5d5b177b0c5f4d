#!/bin/bash
# Runs an unscaled drill whose access points are built for another processor, under Debian's qemu-user.
# Run it as root, from a checkout. journal/router.md has the results.
#
#   emulated.sh amd64|arm64|arm|mipsle FOLDER
set -euo pipefail
arch=$1
mkdir -p "$2"
work=$(realpath "$2")
declare -A emulators=([amd64]="" [arm64]=qemu-aarch64 [arm]=qemu-arm [mipsle]=qemu-mipsel)

export CGO_ENABLED=0
go build -o "$work/" ./cmd/roadside ./cmd/roadside-tablet
GOARCH=$arch GOARM=7 GOMIPS=softfloat go build -o "$work/emulated-ap" ./cmd/roadside-ap
cat >"$work/roadside-ap" <<END
#!/bin/sh
exec ${emulators[$arch]} "\${0%/*}/emulated-ap" "\$@"
END
chmod +x "$work/roadside-ap"

cd "$work"
./roadside city town --aps 6 --vehicles 6 --titles 4 --chunks 20 --disk-share 0.2 --warmup 10 --scored 60
./roadside drill town --unscaled --origins 3 --work run --json
