# The operator's page said what was not so

Found by an independent test of the pages in Chromium.

## How it showed

| step | it said |
| --- | --- |
| A title outside its dates | "It plays from the origin", and it stayed in the search after its end |
| Eight titles match | Six, with no word of the rest |
| The origin stops | Nodes were up, and a chosen title had 0 chunks |
| A site is revoked | `down`, as did `roadside aps` |
| A title has a poster | It had a track `/card` |
| A new synopsis in a hold | That no site holds the title |

Also, a typed name didn't move the map, a search for no device said nothing, each refresh took the focus away, and a phone broke short words.

## Cause

The page left out the titles' dates, and showed what it had not counted as zero. The API did not say who was revoked. A new synopsis makes a new version, whose tracks no site offers until the next placement.

## Fix

Each says what is known. `/v1/aps` has `revoked`. The page speaks of the newest version. Lists are refilled in one place, which keeps the focus.

## Cost

None.

## Test

`internal/rollout/console/truth_test.go` and `TestARevokedSiteIsListedAsSuch`
