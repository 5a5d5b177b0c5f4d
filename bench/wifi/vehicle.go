package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	chunkLasts = 4 * time.Second
	physics    = `{"chunk_bytes": 150000, "chunk_s": 4, "storage_gb": 10, "backhaul_mbps": 1, "radio_link_mbps": 1.2, "radio_ap_mbps": 1.2, "join_s": 1,
		"cellular_link_mbps": 0.6, "cellular_district_mbps": 50, "origin_mbps": 15000, "radio_rtt_ms": 10, "backhaul_rtt_ms": 30, "cellular_rtt_ms": 60,
		"tablet_gb": 0.2, "startup_s": 2, "score_from_s": 0, "score_to_s": 1}`
)

// A vehicle has a radio, a modem, the tablet's daemon with an empty spool, and one passenger.
type vehicle struct {
	behindRouter bool
	endFilm      context.CancelFunc
	played       chan played
}

type played struct {
	Chunks, Wrong int
	Stalled       float64 // seconds
}

func startVehicle(behindRouter bool) *vehicle {
	sh(`$deploy/wifi/setup vehicle wlan4 US 192.168.200.17 36 44 149
	sed -i 's/^network={/&\ndisable_ht=1\ndisable_vht=1/' /etc/wpa_supplicant/wpa_supplicant-wlan4.conf
	systemctl daemon-reload`)
	wifi := "wlan4"
	if behindRouter {
		wifi = "eth0"
		sh(`ip netns add router
		iw phy phy4 set netns name router
		ip link add eth0 up type veth peer cabin netns router
		ip addr add 10.9.0.2/24 dev eth0
		ip -n router addr add 10.9.0.1/24 dev cabin
		ip -n router link set cabin up
		ip route add 192.168.77.1 via 10.9.0.1
		ip netns exec router sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
		ip netns exec router nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; }; add rule ip nat out oifname wlan4 masquerade'
		networkd_in router
		run_in router supplicant --nice -5 wpa_supplicant -i wlan4 -c /etc/wpa_supplicant/wpa_supplicant-wlan4.conf`)
	} else {
		sh("systemctl restart systemd-networkd wpa_supplicant@wlan4")
	}
	must(os.WriteFile("/etc/roadside/physics.json", []byte(physics), 0o644))
	sh(`printf '%s\n' ROADSIDE_ORIGIN=$origin ROADSIDE_GATEWAY=192.168.77.1:7410 >/etc/roadside/tablet.env \
		"ROADSIDE_FLAGS=--wifi-interface ` + wifi + ` --cellular-interface wwan0 --physics /etc/roadside/physics.json --activity ` + activityLog + ` --log-level debug"
	systemctl start roadside-tablet`)
	ctx, cancel := context.WithCancel(context.Background())
	v := &vehicle{behindRouter, cancel, make(chan played)}
	chunks := openFilm(ctx)
	go func() { v.played <- play(ctx, chunks) }()
	return v
}

// stop keeps the logs under a name.
func (v *vehicle) stop(name string) played {
	v.endFilm()
	p := <-v.played
	sh("systemctl stop roadside-tablet; mv " + activityLog + " " + logs + "/" + name + ".activity; rm -r /var/lib/roadside-tablet")
	if v.behindRouter {
		sh("systemctl stop supplicant networkd-router; ip netns exec router iw phy phy4 set netns 1; ip link del eth0; ip netns del router")
	} else {
		sh("systemctl stop wpa_supplicant@wlan4")
	}
	saveJournal(name)
	return p
}

// get repeats a request until it succeeds or ctx ends. It gives the address that the body came from.
func get(ctx context.Context, address string) (from *url.URL, body []byte, err error) {
	once := func() error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
		must(err)
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		from = answer.Request.URL
		body, err = io.ReadAll(answer.Body)
		if answer.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s: %s", address, answer.Status, body)
		}
		return err
	}
	for err = once(); err != nil && pause.For(ctx, 200*time.Millisecond); {
		err = once()
	}
	return from, body, err
}

// openFilm gives the addresses of a new view's chunks.
func openFilm(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for address := "http://127.0.0.1:7480/titles/film/index.m3u8"; ; {
		from, playlist, err := get(ctx, address)
		must(err)
		var listed []string
		for line := range strings.FieldsSeq(string(playlist)) {
			if entry, err := from.Parse(line); err == nil && line[0] != '#' {
				listed = append(listed, entry.String())
			}
		}
		if bytes.Contains(playlist, []byte("#EXTINF")) {
			return listed
		}
		address = listed[0]
	}
}

// play goes in real time, one chunk ahead, and compares each with the published one.
func play(ctx context.Context, chunks []string) (p played) {
	var due time.Time
	for i, address := range chunks {
		_, got, err := get(ctx, address)
		if late := time.Since(due); late > 0 {
			if due = time.Now(); i > 0 {
				p.Stalled += late.Seconds()
			}
		}
		if err != nil {
			break
		}
		want, err := os.ReadFile(fmt.Sprintf("%s/film/index%d.ts", disk, i))
		must(err)
		if p.Chunks++; !bytes.HasSuffix(got, want) { // The tablet may send filler first.
			p.Wrong++
		}
		pause.For(ctx, time.Until(due))
		due = due.Add(chunkLasts)
	}
	return p
}
