# Wi-Fi: settings that ship, and leaving a site that doesn't serve

**The problem.** The manual gave a list of advice and no file. Nothing in the project ran on a Wi-Fi stack, so [two pieces of that advice had been wrong](roaming.md#on-linuxs-own-wi-fi-stack) unnoticed.
The aim: in 48 contacts none is missed, and at most 0.7 s of each passes without data.

## Settings, and no radio manager

An earlier trial had steered the radio through the supplicant's socket: 0.3 and 0.6 s without data, against 0.4 and 0.8 with three settings, and it missed one contact where they missed none. So settings ship, by a script that the bed runs too.
The bed is `bench/wifi.sh`. Every drive that was made with it follows, each once. The machine's other cores were busy, with a load of 30 to 50 on 32 unless the row says more.

| programs and settings | road, with seed 1 | contacts | missed | mean without data, s | most | stalled, s |
| --- | --- | --- | --- | --- | --- | --- |
| release 5, by its manual; the load rose to 120 | gaps | 24 | 0 | 3.54 | 9.9 | 0 |
| release 5, by its manual | overlaps | 24 | 1 | 2.38 | 7.6 | 0 |
| the first settings | gaps | 24 | 0 | 0.55 | 2.5 | 0 |
| | overlaps | 24 | 0 | 0.30 | 2.6 | 0 |
| with `ignore_old_scan_res` | gaps | 24 | 0 | 0.54 | 1.2 | 2.7 |
| | overlaps | 24 | 0 | 0.38 | 3.1 | 0 |
| the same, at 1e9b9e47, with seats; load 40 to 55 | gaps | 24 | 0 | 0.69 | 1.9 | 0 |
| | overlaps | 24 | 0 | 0.49 | 2.0 | 0 |

No chunk was wrong. The stall was the eighth chunk, which came late over cellular in the first gap. The last pair is the worst of the three, and its guests were the busiest. Whether the machine or the programs made them so is not known.

Release 5's settings were 802.11r with `ft_psk_generate_local`, only the three channels, a fixed address, and no `autoscan` or `bgscan`. Its own part is as quick as today's: from the supplicant's "connected" to the tablet's join takes 0.2 s in both. The gain is the settings'.

- **`ignore_old_scan_res=1`** does not move the mean. It stays because the supplicant otherwise tried sites that were 10 to 30 s past: 29 joins failed in 48 contacts, and none with it. Each failure drops the link, and puts the next scan off for longer. One cost a contact 2.5 s.
- **`bgscan`'s long interval is 300 s**, where the trial had 30. As we recall its source, the module gives up short scans after long ÷ short of them, which a bus at a red light reaches in half a minute. Not measured alone.
- **`ap_max_inactivity=10`** dropped a vehicle 27 and 30 s after it left. hostapd adds a random delay to its first poll. `disassoc_low_ack` is off, since a fade loses frames too; it was not tried.
- **A site's daemon could drop stations itself**, through hostapd's socket. Not built: one line of hostapd's does it with no privilege.

## Leaving a site that doesn't serve

[The first way](bugs/tablet-stays-with-a-dead-site.md) had been seen to connect twice more, for no known reason. The bed's parked trial puts the second site at -73 dBm, where the supplicant keeps scanning, and that showed why: its ignore list lasts 10 s.

| the nearer site | before | first try | now |
| --- | --- | --- | --- |
| stops | data in 5.1 s, but 6 joins until 40 s later | 5.6 s, 1 join | 4.6 s, 1 join |
| hangs | 6.6 s, 6 joins | 19.2 s, 1 join | 7.2 s, 1 join |
| has lost its disk and its backhaul, and so refuses | never left, in 100 s | 5.1 s, 1 join | 6.8 s, 1 join |

| to stay away | |
| --- | --- |
| The network's `bssid_ignore` | It is absolute. A tablet that died with an entry set would leave the vehicle deaf to that site for good |
| Renew the entry every few seconds | It needs a timer for as long as the vehicle stands, and each renewal raises the timeout anyway |
| **Add the entry three times** | The supplicant's own count then gives 30 minutes, and it clears the list whenever no other radio is in range |

The first try failed the hung site, for three reasons, all in the product:

- A site that had been roamed to stayed marked as "tried" for a minute, though it had served. That cost 10 s. The mark now goes when it serves.
- The scan's results named a site that had left 17 s before. The tablet now flushes both the supplicant's and the kernel's lists.
- The pause of up to 3.2 s that spares a site whose handshakes fail was served at the next site. That is about as long as the tablet waits before it calls a site dead. A roam now ends the pause.

**Refusing** is judged in the client, where every request for a chunk passes: 3 s between failures with no byte between them. A tablet asks again every 4 s, so it is two rounds in vain.
A crowded site can meet that too. The vehicle then tries the other, and stays there for five minutes if that is no better. That was not tried in a crowd.
Judging by "no bytes while the tablet lacks some" was left: it is normal for a site to have nothing that one passenger wants.

## Behind the vehicle's own router

We expected this to hold already, since the site announces itself (`offer/announce`) and the test on a bridge passed. On the real stack the tablet joined about a second after the supplicant's "connected", against 0.2 s with its own radio.
The router's request for the gateway's hardware address and the site's announcement both come once a second.

| option | |
| --- | --- |
| A shorter `retrans_time_ms` on the router | Only for Linux routers that the operator can set, and only if the carrier's drop has cleared the entry. Not built |
| Announce ten times a second, always | It wakes an idle site's processor as often. Not built |
| **Announce for half a second after each join** | nl80211 tells any process of a new station. The kernel asks for one address only once a second, so the site takes turns among 32 |

| 12 contacts of each road | from "connected" to the join, median | without data: gaps | overlaps |
| --- | --- | --- | --- |
| before, at a load of 60 to 120 | 1.0 s | 2.83 s | 1.48 s |
| after, at a load of 150 falling to 40, and with the guests at nice -10 | 0.33 s | 0.96 s | 0.37 s |

Other programs took the guests' cores in the first run, so the last two columns overstate the gain. The first is fairer: release 5 with its own radio took 0.2 s at the same time.
A tenth or two remains against a vehicle's own radio. A site with a separate radio box hears of no join, and keeps to once a second.

## What was not run

OpenWrt: no package source that the project uses has an image, or `uci`. Option names and the order of the firewall's input chain were read in OpenWrt's source. The limit on new connections comes before every ordinary rule, so the exception is an include at the chain's start.
Turning `synflood_protect` off would have been simpler, and would have uncovered the router's other services.

No real radio and no Android device was used. Two guests failed for the bed's own faults: one began before its disk had appeared, and QEMU took a comma in a folder's name for an option.
