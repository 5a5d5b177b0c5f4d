# A site that started cut off trusted a revoked one for good

Found by a review of [what a power cut loses](revocation-that-no-file-could-note.md), by a model.

## How it showed

A site lacked a revocation, since its disk had not taken it or it had been off. While cut off, it gave the stolen access point's credential any title, though every passing tablet knew better.

## Cause

Signed notices went only from sites to tablets.

## Fix

Until it has heard the origin, a site's welcome asks for notices, and a tablet with a later list posts them. They are kept in memory, apart from the site's own list, and can only refuse.

| option | why not |
| --- | --- |
| Take them into the site's own list | A tablet's may be from an earlier cluster with the same keys. Its higher version would make the site pass over the origin's for good |
| Have tablets carry tablets' revocations too | Each would hold the names of 60,000 vehicles, and send megabytes in a contact of seconds |
| Ask the neighbours | Their addresses come from the origin, and are reached over the same backhaul |

So a revoked tablet is still let in there, and so is a stolen access point that comes before any honest tablet.

## Cost

One optional field and one route, which earlier releases pass over. A site that starts cut off and behind is sent the list once.

## Test

`TestASiteThatIsCutOffHearsFromTabletsWhatIsWithheld` in internal/offer/ap, and `TestATabletTellsACutOffSiteWhoIsRevoked` in tablet.
