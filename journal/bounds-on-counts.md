# A count never exceeds what could have happened

Studios are paid by viewing time, and the fleet's picture is rationed by its cellular. Independent tests of the real programs made both far too large.

| what was done | what was counted |
| --- | --- |
| mpv played for 10 s of a film of 600 s | 600 s, which it had read ahead |
| An app reported 36,000 s, 6 s into a film of 16 s | 36,000 s |
| hls.js showed 13 thumbnails during 64 s of film | 124 s, and 25 MB of cellular against 4 kB |

The other half of the rule pulls against the first: a film that is really watched, at up to twice the speed, counts in full.

## Viewing time

A stock player says nothing of what it shows. One that has read ten minutes ahead and plays them sends the same requests as one that is closed at once.

| option | why, or why not |
| --- | --- |
| Drop what is given beyond the time that has passed | It loses the film of a player that reads ahead and then plays it all |
| Hold each chunk back until it could be due | It is exact, and was our first choice. By reading, it costs picture and stalls. hls.js keeps up to 600 s, and takes a held chunk for a link of twice its present rate, so it would not step up. mpv stalls when its passenger skips through its buffer, or plays at over twice the speed. Not built |
| Count all that was given, as the time passes | mpv's ten seconds still become 600, only later |
| Count it while the player has a connection open | A browser keeps its connections for minutes after the page is closed, and other players close theirs in mid-film |
| **Count it as the time passes, at each sign that the player is still there** | Chosen. No chunk is handed over any later than before |

`viewing.Playtime` holds the rule, and `claimant.count` is its one caller. The signs are these:

- In mid-film, the next request. A player that plays on must make one before it runs out.
- Once the player has the last chunk it needs to make none, so the rest counts by time alone. That is saved, and outlasts a restart and the view itself.
- ffmpeg's hanging up ends that. We watched mpv's sockets after it had read a whole film: its two connections stay open for as long as it plays. So the tablet no longer closes them when they are idle. They say something only if one has carried two chunks, since ffmpeg reuses none for encrypted segments.

One allowance of twice the time plus a buffer would count 170 s for a minute in mpv. So there are two, of which the larger holds: the time plus 50 s, and twice the time plus 10 s. That minute counts 130 s.
Time in which a player has nothing in hand earns no credit, or an hour's pause would let the next seek count a whole buffer.

A report is a total, and an app may send just one, so its credit does add up: twice the view's age, plus 30 s. A report of more is cut down. To refuse it would count nothing for a passenger who watches at three times the speed.

### Thumbnails

An I-frame playlist names ranges of the film's own segments, so a request was taken for a seek. Leaving those playlists out would mend only the mixed playlist, and cost the passenger the thumbnails.
The tablet now knows a preview by its range, and fetches its chunk with no stream. A chunk can only be verified whole, so cellular is not used for 30 kB of 3 MB.

## What is left

- A player other than ffmpeg that has read to the film's end, and is closed, is counted to the end. Of real players only hls.js is known to read more than a minute ahead: up to 60 MB or 600 s.
- A player that reads far ahead at the ordinary speed counts up to twice its time, since it might be playing at twice the speed.
- A copy of a spool in which time is waiting counts that time again. Make an image of a tablet five minutes after its last film, or without its spool.

## Tests

`TestAViewCountsAllThatWasPlayedAndNoMoreThanCouldHaveBeen` in model/viewing plays 200 seeded players against both halves of the rule. `playtime_test.go` and `preview_test.go` in tablet have the signs and the previews.
