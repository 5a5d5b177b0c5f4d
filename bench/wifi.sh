#!/bin/bash
# Drives a vehicle past sites on Linux's own 802.11 stack, with the programs, units and Wi-Fi set-up of "make dist".
# It runs in emulated guests that have no network device, and fails if a target is missed. docs/performance/wifi.md has the method.
# It takes about 15 minutes and four idle cores, as root on Debian 12 with qemu-system-x86, mmdebstrap, cpio, kmod, e2fsprogs and ffmpeg.
#
#   bench/wifi.sh [TRIAL[,TRIAL]...]...   each argument is a guest of two cores (default: gaps overlaps,parked)
#
#   TRIAL          gaps, overlaps, parked, or router-gaps and router-overlaps behind the vehicle's own router
#   SEED=N         draws another road
#   CONTACTS=N     for each drive (default: 24)
#   ARCHIVE=DIR    an unpacked archive to drive, in place of this checkout's
#   OUT=DIR        for the logs (default: bin/wifi)
#   CACHE=DIR      for the guest, which takes 1 GB and is built once (default: ~/.cache/roadside-wifi)
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH=$PATH:/usr/sbin:/sbin
cache=$(realpath -m "${CACHE:-$HOME/.cache/roadside-wifi}") out=$(realpath -m "${OUT:-bin/wifi}")

build_guest() (
	rm -rf "$cache/build" && mkdir -p "$cache/build" && cd "$cache/build"
	mmdebstrap --quiet --variant=essential --dpkgopt='path-exclude=/usr/share/'{doc,locale,man}'/*' \
		--include=systemd,systemd-sysv,udev,dbus,kmod,iproute2,iw,hostapd,wpasupplicant,wireless-regdb,nftables,passwd bookworm root
	apt-get -qq download "$(apt-cache depends linux-image-6.12-amd64 | awk '/Depends: linux-image/ {print $2}')"
	dpkg -x linux-image-*.deb kernel
	version=$(ls kernel/lib/modules)
	depmod -b kernel "$version"
	modprobe -d kernel -S "$version" --show-depends -a mac80211_hwsim 9p 9pnet_virtio virtio_pci virtio_blk ext4 crc32c_generic veth bridge \
		sch_netem sch_tbf nft_masq nft_chain_nat ccm gcm ctr cmac ghash-generic drbg seqiv |
		awk '$1 == "insmod" {sub(/.*\/lib\/modules/, "lib/modules", $2); print $2}' | sort -u |
		while read -r module; do install -D "kernel/$module" "root/$module"; done
	cp "kernel/lib/modules/$version"/modules.{order,builtin,builtin.modinfo} "root/lib/modules/$version/"
	depmod -b root "$version"
	chroot root update-alternatives --quiet --set regulatory.db /lib/firmware/regulatory.db-upstream
	rm -f root/etc/systemd/system/*.wants/{hostapd,wpa_supplicant,getty@tty1}.service root/etc/systemd/system/*.wants/*.timer
	install /dev/stdin root/init <<-'END'
		#!/bin/sh
		# systemd's sandboxes need a root that is an ordinary mount.
		mkdir /new && mount -t tmpfs -o size=95%,mode=755 root /new && cp -ax /. /new/
		exec switch_root /new /sbin/init
	END
	cat >root/etc/systemd/system/bed.service <<-'END'
		[Unit]
		After=basic.target dev-vda.device
		Requires=basic.target dev-vda.device
		SuccessAction=poweroff-immediate
		FailureAction=poweroff-immediate
		[Service]
		Type=oneshot
		ExecStartPre=modprobe 9pnet_virtio
		ExecStart=/bin/sh -c 'mount --mkdir -t 9p -o trans=virtio,msize=512000 out /mnt/out && mount --mkdir -t ext4 /dev/vda /mnt/disk && sh /mnt/out/command >/mnt/out/log 2>&1'
	END
	(cd root && find . | cpio --quiet -o -H newc) >../initramfs
	mv "kernel/boot/vmlinuz-$version" ../vmlinuz
	rm -rf "$cache/build"
)

# The film has 800 chunks of 4 s and 136 kB, so that the tablet always has more to fetch.
make_film() {
	mkdir -p "$cache/film.new"
	ffmpeg -v error -y -f lavfi -i testsrc2=s=320x180:r=25:d=3200 -c:v libx264 -preset ultrafast -g 100 -b:v 250k -maxrate 250k -bufsize 100k \
		-x264-params nal-hrd=cbr -hls_time 4 -hls_playlist_type vod "$cache/film.new/index.m3u8"
	mv "$cache/film.new" "$cache/film"
}

# Founds the cluster and fills four sites, in a network namespace of the host's, since a guest would take five minutes.
fill_sites() {
	export ROADSIDE_ORIGIN=172.31.0.1 PATH=$PWD/archive:$PATH
	ip link set lo up && ip addr add $ROADSIDE_ORIGIN/32 dev lo
	roadside init
	trap 'kill $(jobs -p); wait' EXIT
	roadside origin --data roadside-origin &
	for _ in $(seq 60); do roadside release hold && break || sleep 0.5; done
	for i in 0 1 2 3; do
		token=$(roadside aps add "site$i" --lon "-8.61$((3 * i))" --lat 41.14 --storage-gb 0.4 --backhaul-mbps 1000)
		roadside ap --dir "site$i" --listen ":741$i" --storage-gb 0.4 --backhaul-mbps 1000 --origin $ROADSIDE_ORIGIN --trust keys/bundle.pem --token "$token" &
	done
	roadside publish film/index.m3u8 --name film --work work
	roadside release start
	timeout 120 roadside status --wait
	whole=$((4 * $(du -sm film | cut -f1) - 8))
	for _ in $(seq 120); do [ "$(du -smc site? | awk 'END {print $1}')" -ge $whole ] && sleep 3 && return || sleep 1; done
	return 1
}

# The processor has no AES-NI, which is slower than plain code when it is emulated.
boot() {
	local dir=$out/$1
	mkdir "$dir"
	echo "/mnt/disk/bed drive -seed ${SEED:-1} -contacts ${CONTACTS:-24} ${1//,/ }" >"$dir/command"
	exec timeout 2h qemu-system-x86_64 -accel tcg,tb-size=300 -cpu qemu64,+popcnt,+rdrand -smp 2 -m 1800 -nodefaults -nic none -display none -no-reboot \
		-serial "file:$dir/console" -kernel "$cache/vmlinuz" -initrd "$cache/initramfs" \
		-append "console=ttyS0 quiet panic=-1 mitigations=off net.ifnames=0 systemd.unit=bed.service" \
		-drive "file=$work/disk.ext4,format=raw,if=virtio,snapshot=on" -virtfs "local,mount_tag=out,path=${dir//,/,,},security_model=none"
}

[ $# -gt 0 ] || set -- gaps overlaps,parked
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -rf "$work"' EXIT
mkdir -p "$cache" "$out" "$work/disk/archive"
CGO_ENABLED=0 go build -o "$work/bed" ./bench/wifi
"$work/bed" names "$@"
[ -e "$cache/vmlinuz" ] || build_guest
[ -e "$cache/film" ] || make_film
if [ -n "${ARCHIVE:-}" ]; then
	cp -r "$ARCHIVE"/. "$work/disk/archive"
else
	make -s dist-amd64 DIST="$work" VERSION=bed STAMP=false
	tar -C "$work/disk/archive" --strip-components=1 -xzf "$work/roadside-bed-linux-amd64.tar.gz"
fi
cp -r "$cache/film" "$work/bed" "$work/disk/"
(cd "$work/disk" && unshare -n bash -euc "$(declare -f fill_sites); fill_sites") >"$out/fill.log" 2>&1 || { tail "$out/fill.log" && exit 2; }
mkfs.ext4 -q -O ^has_journal -d "$work/disk" "$work/disk.ext4" 1800M >/dev/null
rm -r "$work/disk"

for guest; do
	rm -rf "${out:?}/$guest"
	boot "$guest" &
done
echo "The guests are running. Their logs are in $out." >&2
wait
cd "$out" && "$work/bed" report "$@"
