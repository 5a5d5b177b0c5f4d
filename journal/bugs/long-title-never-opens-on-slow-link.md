# A manifest that took over 7.5 s never came

Found by an independent test of the tablet, by a model.

## How it showed

`long-title-never-opens-on-slow-link`: a manifest of 1.3 MB on 1 Mbps was begun again at each try, and paid for each time.

## Cause

The download ran under the request's time limit, and what had come was thrown away.

## Fix

Manifests and the list are downloaded apart from their callers, under a limit on silence. A download goes on by range, also at the next access point, and so does that of the atlas.

## Test

`TestAManifestGoesOnFromWhereItsLastCallerAndAccessPointLeftIt` and `TestAnAtlasGoesOnFromWhereItWasCutOff`, in tablet.

## Cost

A download goes on for 10 s after its last caller has left. A player that tries only once still gets a 503 for such a title.
