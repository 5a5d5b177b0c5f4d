# A tablet stayed with a site whose daemon was down

The radio stays up when the daemon stops or hangs, and `wpa_supplicant` goes by the signal. So a bus at a stop had no data, with a working site in range.

| way | |
| --- | --- |
| Tie hostapd's unit to the daemon's | It would serve every kind of client. But it misses a daemon that hangs, drops all stations at each restart, and takes away what may be the only way to reach the box |
| Disconnect, and let the supplicant choose | With no other site in range it costs a new join, and on a network that isn't the roadside's it does harm |
| **Scan, and roam only if the same network has another radio** | It does nothing where it can't help |

After 3 s joined with no answer, the tablet scans, at most every 5 s. It puts the dead radio on the supplicant's list, and keeps its own for a minute. The supplicant's list can't serve for that, since it also has radios that only failed a join.

On Linux's own 802.11 stack in an emulated guest, with wpa_supplicant 2.10 and the shipped units, the tablet stood at -55 dBm from one site and -65 from another. One run each, on a busy machine:

| the nearer site's daemon | before | after |
| --- | --- | --- |
| is stopped | no data for the 45 s watched | the other is joined in 7.9 s, and kept for the 41 s watched |
| is frozen | not tried | 11.3 s. In the next 43 s the tablet connected twice more, and ended at the working site. [The supplicant ignores a radio for only 10 s](../wifi.md#leaving-a-site-that-doesnt-serve) |

What is left: Android, iwd and a vehicle's own router offer the tablet no such socket.
