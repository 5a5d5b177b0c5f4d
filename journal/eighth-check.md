# The check after the fixes since c202f09c

An independent check, by a model that wrote none of the code, recorded clients at 7de6c4db while nodes failed under load. Six allowances that the checker had gained were first taken out, and two narrowed.

Twelve runs covered three and five voters, serving nodes, leases (three seeds), a bucket, an outside etcd, wrong clocks, failing disks and key rotations. They made 1.5 million requests, 688 faults and 5.3 million checks. None showed a wrong byte, a lost title or a stale look-up. Seven checks failed, in five runs:

| checks | what happened | verdict |
| --- | --- | --- |
| 1 | A site whose own node was cut off honoured a pass 2 s after a purge | A known issue |
| 2 | The leader lost its bucket, and the other nodes gave no status | [New, and open](bugs/silent-bucket-holds-up-the-status.md). It repeats, and lasts about 18 s, until another leads. c202f09c does so too |
| 2 | After a cut of 12 s, a voter took about 3 s to answer again | Since fixed: [TCP's back-off](bugs/voter-is-slow-to-answer-after-a-cut.md). An earlier changelog promised 1 s. The others answered meanwhile |
| 2 | A wiped site, cut off for half of the time, lacked one chunk for over 140 s | Seen once, and it came in the end. [A wait behind purged chunks](bugs/purged-chunks-hold-up-a-refill.md) has since been shown, and fixed |

Four rolling upgrades from c202f09c held, two with faults and two with leases and a bucket. The demo, run outside the checkout, played its whole clip through the power cut with no stall.

Of 29 errors planted in a record, the checker named 28, and one crashed it.

**What it can't show.** It tries parts of about 50 promises. A kill loses no unsynced write, so there is no power loss. Nor are there memory snapshots, a bucket that loses objects, real radios, publishing's formats, importers, or anything that takes hours or a city. Signatures are not verified, and a breach of a closing or a purge under 1.1 s passes.
