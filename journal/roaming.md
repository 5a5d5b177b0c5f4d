# Roaming to another MAC address

**The problem.** Every access point answers at one gateway address. Drills swap a dialer, and the tests of `Gateway` did too, so no test had a
neighbour table. In network namespaces, with a bridge for the air and a carrier that stays up, the tablet of 286abc0 took 27.35, 27.53 and 27.57 s
to join the next access point. The kernel trusts a reachable entry for 15 to 45 s, and then probes the old address before it asks everyone.

| option | result |
| --- | --- |
| ask for one MAC address on every access point | 0.39 s (median of 10), the quickest, since the new access point resets the old connection at once. But it is a demand on hardware that we don't choose, and forgetting it costs most contacts |
| **delete the neighbour entry before each connection** | chosen: 1.15 s (median of 10), and 0.53 s after a gap. It needs `CAP_NET_ADMIN`. It covers IPv6 too, and the kernel holds the first packet until the answer comes |
| send our own ARP request | not built. `CAP_NET_RAW` is no smaller a right, it is IPv4 only, and the kernel ignores a changed address for a second after the last change |
| broadcast a datagram, so that the access point's answer makes it ask for the tablet, which mends the tablet's entry | not built. It needs no right, but an access point that remembers the tablet doesn't ask, and buses come back |
| shorten the kernel's timers | not built. It changes the machine for every program, and is still seconds |

Most of the 1.15 s is the 850 ms for which a silent access point is waited for. Shortening that would drop slow ones that are still there.

Without the right, the one roam that was measured took 27.51 s, so the tablet warns. It can't tell whether all access points share a MAC address,
and warns then too.

## On Linux's own Wi-Fi stack

The figures above are from a bridge, and the manual's advice went by them. An independent trial then ran the programs on mac80211, hostapd and wpa_supplicant, with simulated radios in an emulated guest.
Four sites on three 5 GHz channels were met in turn, for 5 to 40 s, with 24 to 36 contacts for each row. Scans and roams were the kernel's. Most tablets' chips do them in firmware, which was not tried.

| set-up | contacts missed | seconds without data in each, after a gap | with overlaps |
| --- | --- | --- | --- |
| stock: all channels, DHCP | half | 13.6 | 9.4 |
| the manual as it was | 1 of 36 | 2.1 | 2.2 |
| that, with `autoscan`, `bgscan` and `scan_freq` | 0 | 0.4 | 0.8 |
| steered through the supplicant's socket | 1 of 36 | 0.3 | 0.6 |

So good settings give nearly all that a radio manager would. Two pieces of advice were wrong, and are gone:

- **One MAC address everywhere.** On a radio that is the BSSID, by which a station tells access points apart, and it broke roaming. The roam of 27 s that it was to prevent never showed, probably since the carrier drops.
- **Cached keys.** They are kept by each hostapd process, so they don't help at a new site. A plain passphrase was as quick as 802.11r.

Android's intervals of 20, 40, 80 and 160 s are from its source, and were not measured. Nor was a lower `ap_max_inactivity`: in a simulated city, 29% of visits go to sites that see over 255 vehicles in hostapd's 300 s.

## The timers that came of this

These hold at be947ec. A pause of the client's own, of over 250 ms, is not counted as silence.

A tablet on a gateway also pings at each **pulse**, and says hello at every tenth. A pulse is 100 ms, or as much longer as keeps all tablets to 80 pings a second, up to 2 s.
If TCP has not delivered a ping after a round trip and 50 ms, the tablet dials the gateway beside its connection. It moves if another access point answers, and otherwise keeps its connection and its requests.
Out of range it dials every 50 ms. While no title is being opened and no view lacks a chunk, it rests: it pings once a second, or at a longer pulse every 2 s, says hello as often as before, and dials every 850 ms.
After a handshake that fails, it waits up to 0.2 s, and twice as long after each further one, up to 3.2 s.
