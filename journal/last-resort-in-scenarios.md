# A last resort in scenarios

**The problem.** A trial had shown that one more rung of 1/32 takes nearly all the stall out of a jam. It could not be measured properly. As a fifth entry of `ladder`, it
moves the picture's 0 from 1/8 to 1/32, so every rung above it seems to lose less, and no loss can be compared with an earlier one.

**The choice.** `last_resort` is a key of its own. It is one more rendition for the planner, the log and the drills' titles, and the score keeps the ladder's scale: 1/32 has a picture of -2/3.
No policy was changed, so the figures below are what later rules start from.

| question | options | chosen |
| --- | --- | --- |
| How does a tablet know the scale? | Cap it at 1/8 in the formula, as the trial did. That changes every real title whose ladder goes lower | It is told, with the rest of the physics. A title will have to say so itself once `publish` makes a last resort |
| BOLA's constants follow from the ladder's span | Widen the span to 1/32, which moves all of its fitted thresholds | Keep the span. By its formula BOLA then never plans the last resort, and a peer gets it from the shared rescue and fallback |
| A drill's shaper moves an eighth of a full chunk at once, which is four last resorts | Make all pieces 32 times smaller, at as many more calls | Only a body no larger than a last resort is cut finer |

## With and without

Simulated, one run each. The evening is a street evening on 400 sites of Porto, with 1,200 s of warm-up and 1,200 s scored. The jam is

    roadside city jam --kind rush --street --unseen-jam --aps 200 --vehicles 1400 --titles 3000 --disk-share 0.0075 \
        --seed 2 --warmup 300 --scored 900 --jam-share 0.6 --district-mbps 120     # and --last-resort

| | last resort | loss | late | stall | worst 1% of views | start, p99 | cellular load | `last_resort_share` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| evening | no | 0.0802 | 22.1% | 0.0009% | 0.5 s | 2.26 s | 0.030 | |
| | yes | 0.0882 | 23.6% | 0.00001% | 0.007 s | 2.00 s | 0.030 | 0.17% |
| evening, `top-chunks` with `greedy` | no | 0.419 | 64.8% | 0.005% | 2.9 s | 2.16 s | 0.031 | |
| | yes | 0.430 | 64.9% | 0.00001% | 0.007 s | 2.00 s | 0.032 | 4.1% |
| jam | no | 0.732 | 58.5% | 6.2% | 225 s | 4.63 s | 0.015 | |
| | yes | 0.691 | 56.3% | 0.044% | 19 s | 3.58 s | 0.013 | 25% |

An independent reading of the transfer logs gave the same figures for the three runs with a last resort, and found no impossible row. So it did for a drill of 16 sites, of whose viewing 12% was the last resort.
Without the key, the evening's figures are the last release's to the last digit, for our tablet and for the peer.

The evening loses 0.008 more. Playing the last resort explains at most 0.003 of that, before its steps. Two other causes are likely, and neither was tried alone:

- The planner has lanes for four sizes. It puts the last resort in those of 1/8, and takes it to be played as often as that rung.
- The tablet prices a stall by its lowest rung's bytes, which makes it four times dearer, and all its rules for the lowest rung now mean the last resort.

## What we had missed

The start wait ended when the first chunk was whole in any rendition. A last resort is whole almost at once, and the tablet then holds out for a better one, so the evening's p99 read 1.32 s where the player had waited 2.00 s.
With any ladder the wait now lasts until the chunk is handed over, as the scenario's definition says. That raises the medians. The runs above that have no last resort were still counted the old way.
