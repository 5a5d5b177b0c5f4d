# Sound that follows the link

## The problem
Packagers list a cheap sound with small pictures and a good one with large ones. A player changes its group only with its variant. The tablet listed both under one `BANDWIDTH`, so the first in the playlist
played for the whole film: 32 kbit/s with the best picture, or 160 kbit/s on a link with no room for it.

## Options
| option | outcome |
| --- | --- |
| Always the best sound | The poor link still stalls. It is kept for mpv, which never changes its variant, where the sounds can't be mixed |
| A variant for each group's own rungs | The player would choose the picture again, which it [does badly](players.md) |
| The sound of whichever picture was handed last | Each change would begin reading ahead anew, and could need a link in a tunnel |
| Mix the sound as a ladder of its own | Chosen where `publish` finds the sounds alike. The tablet gives whichever rate it holds, and every player follows |
| The whole ladder with each sound, at the least `BANDWIDTH` that it needs | Chosen for the rest, such as HE-AAC with plain AAC. It understates the peak, and a change needs a link, so a tablet without cellular shows only the best |

By itself a sound's view would judge that 160 kbit/s fits a link of 330, and starve the picture. So each rate is charged for the smallest picture that is listed with it (`fetch.Config.Beside`).
The sounds' ladders are a new field of the first finding, which earlier releases pass over, and which leaves a title's content hash alone.

## Figures
Pictures of 200 and 1,500 kbit/s, and sounds of 32 and 160. For sounds that can't be mixed, the cheap one has 24 kHz. One run each, in Chromium on a busy machine.

| seconds played, and stalled | direct | through the tablet | its sound |
| --- | --- | --- | --- |
| mixed, 20 Mbps, hls.js with MPEG-TS, 25 s | 24, 0 | 24, 0 | good throughout |
| mixed, 0.33 Mbps, hls.js, 50 s | 30, 0 | 45, 0 | cheap throughout |
| mixed, 0.3 Mbps, hls.js, 100 s | 78, 0 | 93, 0.5 | cheap throughout |
| mixed, 2.5 falling to 0.33 Mbps, Shaka, 50 s | 28, 0 | 48, 0 | one good chunk, then cheap |
| not mixed, 20 Mbps, hls.js, 30 s | 29, 0 | 29, 0 | good throughout |
| not mixed, 0.3 Mbps, hls.js, 100 s, chunks sent at once | 78, 0 | 76, 15.3 | good for three chunks, once the tablet had got ahead |
| the same, sent at the link's pace | 78, 0 | 80, 11.5 | cheap throughout |
| Shaka, chunks sent at once | 34, 0 | 84, 7.5 | good for two chunks |
| Shaka, at the link's pace | 34, 0 | 81, 10.5 | good for two chunks |

The direct players spend their wait before the start. Beside an idle access point both players kept the good sound for all 50 s. That film was soon all in hand, so a long ride with chunks held back is untried.

## What is left
Sounds that can't be mixed stall on a link that only just carries the smallest picture. The link's pace steadied hls.js's choice, and did nothing for Shaka. Packed audio is among them, since `publish` doesn't compare it.
