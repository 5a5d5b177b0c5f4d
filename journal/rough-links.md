# Rough links in the unscaled drill

**The problem.** The [unscaled drill](unscaled-run.md) shaped its links with `htb`, which adds no round trip and loses no packet, and the kernels at hand have no `netem`. A separate trial, with a small
emulator in C, showed that links which lose 0.3 to 2% of their packets take a town's viewing loss from 0.08 to 0.52. The project could not see that, so it could not judge a new way of sending.
The drill also refused every event that hits a node, and the simulator ignored thin uplinks and NAT.

## The choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who carries packets | The drill's process, through TUN and TAP devices. `delayline` did that for one link in tests, and now has one core for both uses | `htb` for rates with a delay line behind it, and `nft` for loss and NAT: three mechanisms for one link, a command for each change, and still no airtime. It was not built |
| The unit | Bunches of up to 8 frames on a wire and 16 on the air, by the device's segmentation offload. Each frame is charged its headers and lost by itself, and the bunch is split around it | Single frames, as in the trial: two system calls for each. They took twice the processor, [below](#does-it-carry-what-it-should). Losing whole bunches would make one long gap of what should be several short ones, and was not tried |
| A radio | A queue for each tablet each way, and equal airtime, worked out afterwards from the packets' times. A late wake-up so costs no rate | One queue for all, as in the trial: Linux's Wi-Fi has one for each station, and a slow tablet would delay every other's verdicts |
| Wi-Fi's device | TAP, so that the gateway's hardware address still changes in a roam, and ARP must find it | TUN would hide the second that a stale ARP entry once cost |
| The default congestion control | By route, with no lock, so `setsockopt` after `connect` or `accept` wins | The namespace's sysctl takes only what the machine allows to all users, which here is Reno and BBR |
| Set-up | No limit and no loss, but the real round trip and NAT | With no round trip, sites would remember one of 0.2 ms and take time 0 for a queue |
| A power cut | The links are muted and the process is frozen. At power-on it is killed and gets a new namespace | In the old namespace the kernel would go on sending the dead process's data and FINs |
| NAT | A filter: only flows that the site began get in, and two such sites never meet | Rewriting addresses. Nothing in the product reads its outside address yet. A design that does needs it added |

The simulator charges the two columns in three places: an uplink's rate for relays, its rate for filling, and stagings to a site that can't be dialled. A worst evening of 100 sites without the columns gave the same result as before, key for key.
With them its neighbours' share fell from 32% to 24%, and its rollout took 694 s for 405. It charges no packet loss.

## Does it carry what it should?

One plain TCP connection over a radio of 150 Mbps, for 25 s, once, on a busy machine. The cores include both ends.

| link | in bunches | in single frames | expected |
| --- | --- | --- | --- |
| 10 ms, no loss, CUBIC | 144.0 Mbps, 0.10 cores | 143.6 Mbps, 0.23 cores | 144.8, less the acknowledgements' airtime |
| 32 ms, losing 0.3%, CUBIC | 7.6 Mbps | 7.6 Mbps | 8.1, by Mathis's formula |
| the same with BBR | 127 Mbps | | |

## A town, clean and rough

    roadside city town --street --ragged=false --layout grid --aps 12 --vehicles 30 --titles 7 --chunks 60 --disk-share 0.175 --warmup 40 --scored 180 --ride 160   # and --rough
    # then set "tablet_gb" to 0.1 in town/city.json
    roadside drill town --unscaled --links clean --origins 1 --settle 0s   # or rough

Sites and tablets were the programs of aa21c153. **The machine was busy:** both towns ran at once on four cores, beside tests, with a load of about 70 on its 32. Each is one run.

| | viewing loss | in a smaller picture | cellular load | origin's egress | from neighbours | refused requests |
| --- | --- | --- | --- | --- | --- | --- |
| clean | 0.051 | 5% | 0.036 | 0.80 | 8% | 127 |
| rough | **0.686** | 90% | 0.079 | 0.52 | 8% | 1,928 |
| simulated, clean | 0.037 | 5% | 0.038 | 0.45 | 53% | |
| simulated, thin uplinks and NAT | 0.034 | 5% | 0.039 | 0.65 | 29% | |

Neither run had a violation or a wrong chunk, and the referee found nothing impossible in either log. The trial's other town lost 0.08 and 0.52, with 10 to 14% from neighbours, so the two emulators agree in kind.
I did not look for why rough is worse here. The towns differ, and so do the backhauls' queues (2 s against 0.2) and the radio's.

The drill's process took 0.4 to 0.5 of a core in a sample of 5 s, players and their checks included. Links changed 8 ms late at worst, where `tc` commands had taken 85 ms in a town of 40 sites.
With NAT the first placement took 175 s in place of 108, and the origin began a repair although no site was down. I did not trace that.

## Larger towns

Both had rough links and the same programs, and ran once on those four busy cores. Neither had a wrong chunk.

| | viewing loss | simulated | late packets | starved | verdicts over 0.35 s |
| --- | --- | --- | --- | --- | --- |
| a worst evening of 32 sites and 64 vehicles for 180 s, with every kind of event but `corrupt` and `republish` | 0.90 | 0.34 | 0.3% | 0.5 s | 174 of 9,934 |
| an evening of 100 sites and 200 vehicles for 80 s | 1.50 | | 15% | 2.4 s | 909 of 26,264 |

The slow verdicts are a violation in both. In the first the machine kept up, so it is the programs' own. I suspect retransmission timeouts on the radio, and did not check. Its drill took 0.8 of a core, and the referee accepted its log.
Four cores are too few for the second, and it warned of that. Its programs alone took 2.8. No run had 100 sites on a machine with room to spare.

The second's violation said `starved=no`, since that line speaks only of the last slow verdict. So read it beside `late_packet_share`. Counting the slow verdicts that fell in stalls would be better.

## Telling a stall from a fault

A host that takes the machine away for a second breaks the prompt no, whatever the programs do. Steal is known only in sums, so the drill reads it for each processor every 50 ms, beside its own timer's lateness, and traces the stalls.
The sum over processors would not do: 32 that each lose 2 ms stall nobody. The judge looks for stalls during the wait or request that the violation ended. It changes no count.

## Not done

Sites' disks don't share their chunks' bytes. A site keeps all its chunks in one file, at offsets of its own, so neither hard links nor the page cache can share them.
It needs a file system that finds equal blocks, such as one in FUSE, or a hook in the site's store. Memory still sets the size of a town.
