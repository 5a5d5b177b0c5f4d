# Faults of the pages

Found by a model that used the pages in Chromium. The passenger's page has a test for each in tablet/page_faults_test.go.

## A purge or a revocation took 60 to 80 s

The tablet refused the chunk at once. But hls.js tries a 503 six more times, with growing pauses, and the page acted only when it gave up.
A refusal is a 503 with no `Roadside-Cause`. At the first, the page now asks for a new view, whose answer says whether the title is gone, replaced or denied to this tablet.

Seconds from a seek beyond what the tablet holds until the page names the cause, on real processes, one run each:

| fault | way | before | after |
| --- | --- | --- | --- |
| purge | cellular | 35.9 | 0.2 |
| purge | Wi-Fi | 80.3 | 2.2 |
| revocation | cellular | 43.3 | 7.7 |
| revocation | Wi-Fi | 6.1 | 6.3 |

The 7.7 s are the tablet's tries at a new view, during which the film has already stopped.

| option | why not |
| --- | --- |
| Another status, which hls.js doesn't retry | Other apps go by the documented 503 |
| Begin again at every refusal | Where one chunk is lost, the film would never play up to it. So it begins again once for each chunk |
| Look the title up every few seconds | 240,000 tablets would ask the origin, for a rare event. Chunks that the tablet holds already still play, as for any player |

## An open list kept the last passenger's films

The list read the bookmarks only when it was opened. It now reads them each second, and draws only a change. Server-sent events would be sooner by half a second.
But they hold one of the browser's six connections for good, and must be ended at each stop of the tablet.

## A wait for another sound was no stall

The tablet inferred stalls from the picture's requests alone, and had all of the picture. To infer them from the sound's needs the player's place, which a stock player's pause hides:
each resume would count as a stall. The page knows, so it says `stalled`, and the tablet counts for as long as any chunk is then awaited. A stock player's wait is [inferred after all](bugs/wait-for-sound-is-no-stall.md).

## Smaller ones

| fault | cause | now |
| --- | --- | --- |
| Space closed the film | The back button had the focus | Space pauses wherever the focus is. Enter presses a button |
| No pause during a wait | The notice hid the controls | The notice has a button, and goes while the film is paused |
| "spiderman" found nothing | Each word had to lie within one of the title's | It may run on, if it begins where a word does. Without that condition "hela" finds "The Last Harbour" |
| A title before its first day was "no longer available" | Every 404 was the same | It has the cause `unreleased` |
| Subtitles failed in silence | The page ignored errors that were not fatal | A line says so, and the film plays on |
| Controls covered subtitles at 800 by 360 | Subtitles rose by 150 px, under the play button | A low screen has one row of controls |
| The console called a finished repair's copies lost | It printed the share of the sites that are away, whatever the stage | It says that repair is done |
| The demo's chunk numbers ran together on a phone | 45 bars share 260 px | Every fifth is numbered, below the bars |
