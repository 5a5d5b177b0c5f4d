# A purge of many titles failed a publish beside it

Found by an independent test of the origin, by a model.

## How it showed

One `roadside purge` named 1,200 withdrawn titles, while an unrelated title of 120 MB was published. That exited 1 after 2 s: its chunks were "not on a majority of origin nodes". Nothing was lost.

## Cause

Each title's purge asks for a sweep, which deletes uncommitted uploads. The publisher sent its chunks five times with no pause, all within the purge.

## Fix

It tries 16 times, with pauses that double up to 30 s. That is four minutes, and the 1,200 titles took 12 s. Sparing recent uploads in the sweep was not tried: a node can't tell them from the chunks of a title that was published and purged just now, which must go.

## Test

`TestSendOutlastsThePurgeOfACatalogueAndEndsBesideAnEndlessOne` in internal/publish.

## Cost

A publish whose chunks keep going missing fails after four minutes, and may have sent them 16 times.
