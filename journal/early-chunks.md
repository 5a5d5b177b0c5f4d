# Early chunks in mid-release

Times are virtual seconds. "The ragged night" is the reference release on 1,000 access points, with two slow sites, two lost and two wiped.

## The problem

On the ragged night `repair_early_s` was 12,674. The list of placements showed why. A link lasts over 4,000 s, and a small loss waited for it. The next link then
went first if no access point was out, and otherwise after one round of repair, whose remainder waited for another link.

`repair_early_s` also ends at the first moment when all is whole, so it says nothing of later losses or links. We added `early_short_s`, the longest unbroken shortage.

## Options

| option | verdict |
| --- | --- |
| Links of a few minutes | Not built. Every release would pay for a switch and a ragged end every few minutes |
| Supersede the link at a loss | Not built. Its titles would leave their old holders before the new ones had them, which makes more chunks short |
| A repair pending beside the link | Not built. Orders, reports and the saved state all have one pending share |
| Begin every plan with an empty link | Not built. No pending plan could then be rolled back |
| **The repair takes the link's place, and the link is filled ahead meanwhile** | Kept. If no chain has begun, the repair's own placement begins one |

| on the ragged night | `repair_early_s` | `early_short_s` | `rollout_s` | `repair_full_s` |
| --- | --- | --- | --- | --- |
| before | 12,674 | not measured | 18,678 | 13,984 |
| a link yields, and repair goes on until it is done | 46 | 348 | 18,828 | 14,347 |
| early chunks always go before the bulk, and a site makes good only 30 s' worth of its own if it is behind | 87 | 218 | 18,682 | 13,756 |
| the same for any site, and a link waits for a change in the fleet to settle | 95 | 117 | 18,678 | 14,509 |
| a site that missed the last link keeps filling it ahead | 99 | 127 | 18,697 | 14,593 |

The bulk ends later than before. We did not look into why. [These figures](earlier-rollouts.md#faults-in-mid-release) are from a later build.

With 6% of the sites cut in mid-release, `repair_early_s` was 354, but `early_short_s` 1,047. The long shortage came in the bulk, after a round that was superseded. The leader
took early chunks to be whole after any such round. It now counts whether superseding gave one up, and the longest shortage is the cut's own.

At first the figure also counted a site that had power again, but was not yet confirmed, as an empty disk. That raised the capped targets, and showed 923 s for a ragged cut in which no copy had gone.

## What the small towns found

- With nobody out, the leader went straight to the bulk. A wiped site was asked for its whole share at once, and its early chunks were short for 11,301 s.
- With the early stage first, that site was still asked for 1.2 GB of them by itself: 903 s. We had limited only sites that report being behind, and this one had been
  given nothing to fill ahead. With the limit for all, it was 112 s.
- With a loss every 70 s, a release on real holders took 5,390 s, against 1,820 before the change and 1,730 with no fault. A
  site that was down when the last link was planned got an order with nothing ahead, and deleted all that it had filled. That fault was there before, but
  a link was planned only once. It now takes 2,100 s. With a loss every 30 s it takes 2,510, where it took 4,640.
- One of the first few thousand fault schedules overfilled a disk. The repair that began a chain had counted on the room of withdrawn titles, which leave only once it is active.
