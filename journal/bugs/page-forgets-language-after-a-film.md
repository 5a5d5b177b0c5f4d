# The passenger's page lost subtitles, languages, its clock and its place

Found by an independent test of the pages in a browser, by a model.

## How it showed

- Subtitles that were chosen a second time never appeared.
- `page-forgets-language-after-a-film`: after a film had ended, the next began in its own default languages.
- A drag of the seek bar that ended where it began froze the clock.
- A change while the tablet was stopped was never saved. A paused film played when its view was begun again.
- An empty list stayed empty for 15 minutes.

## Cause

The page's policy blocked the `data:` address from which hls.js begins a track. Languages were kept only in bookmarks, which go at a film's end. A drag ended only on `change`. A failed save counted as made.

## Fix

The policy allows `data:` media. The tablet keeps the last languages by themselves. A drag ends when the finger lifts. Changes wait in order until the tablet has taken them. A pause outlasts its view, and an empty list is asked for every 3 s.

## Test

tablet/playback_test.go, in Chromium under the page's own policy.

## Cost

`GET` and `PUT /languages`, and a file `languages` in the spool. Changes that wait are lost if the page is closed while the tablet is stopped.
