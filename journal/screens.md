# No more picture than the screen shows

## The problem
Every player was given the largest rung that the links could bring, and the planner placed that rung everywhere. A player at half the height got up to four times the bytes that it could show. The busy sites' backhaul is what binds, so bytes are picture.

## Which size a player states
| option | outcome |
| --- | --- |
| The video element's size, told again at each change | Not built. A tablet reads up to 40 minutes ahead, so one turn of a phone would leave all of that too small, or need it fetched again. Each chunk's URL also has [one body](one-body.md) |
| The whole screen in device pixels, in either orientation, once for the view | Chosen. Turning and full screen need no message. A window or an upright phone gets more than it shows just then |

The page first took the larger of the screen and `innerWidth`, for a zoomed-out desktop. On a phone `innerWidth` grows with whatever overflows: a screen of 90 by 160 said 321 by 571. It now takes the root element's size.

## Which rung fills it
The largest rung within the screen would give 720 lines to 1600x900, and call that full size. The smallest that covers it would give 1080 to 1366x768, at twice the bytes. We take the smallest that covers it when enlarged by an eighth. That figure was not tested on people.

At first only the feed left out the large rungs, under the largest one's playlist and init section. A weak decoder would then be set up for a size that it never gets. The fitted rung now leads the variant.
Sounds and subtitles that are listed only with a larger rung are still offered.

The central setting caps players that state a size too. Most phones have 1080 lines or more, so a cap that they could outbid would not spare a bus's links, and the planner could not count on it.

## Which codec
The tablet chooses, from the codecs that the player vouches for. Letting the page pick among the variants would leave the tablet not knowing what to fetch ahead. Left to themselves, hls.js took AV1 and Shaka took H.264, of the same playlist.
Fewest bytes alone would pick a codec with only a small picture, or with one rung and so no way down. Both are ruled out first. One variant for each codec is no choice by the link, so such a player is paced as if it had one.

## The planner
A view is now reported under the rung that fills its screen. Older origins add up a ladder's reports anyway.

| option | outcome |
| --- | --- |
| Each title by its own views | Most titles have a handful, and a night's release has none |
| A forecast of 0 for what nobody is given | The planner takes that for unknown, and gives it half of the least forecast |
| Count titles with the same sizes and codecs together, and leave the rest out of the planner's input | Chosen. The planner itself is unchanged. A rung that is often full size leads a ladder of its own, and so goes to all roads |

In a test town, a central screen of 1280x720 took the top rung's 477 copies to none, and the second rung then had 475.

## What it gains
[The figures](../docs/performance/screens.md) have the bytes, and two small cities in which all players have 720 lines: a loss of 0.0015 and 0.0014, against 0.049 and 0.081. With three rungs a step down costs more than with four.
That takes the tablet's and the planner's parts together. The simulator has one ladder for all players, so it can't show the planner's part alone, nor a mix of screens.
