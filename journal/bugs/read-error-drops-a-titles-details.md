# A read error at the origin dropped a title's details

Found by an independent reading of the code, by a model.

## How it showed

With an origin that answered 500 for the manifest, publishing again went through, though the age limit was not known. The card, with its poster and synopsis, had the same code.

## Cause

Damage had no status of its own, so the publisher took any 500 for a loss.

## Fix

The origin answers 410 for a certain loss, and not for a disk's error, which may pass. After a 500, only a draft that is the very same version is committed.
To refuse outright would have kept a title from being mended while a sector stays dead.

## Test

`TestAReadErrorAtTheOriginTakesNoDetailAway` and `TestAPublisherIsToldThatADamagedCardIsLost`.

## Cost

A title whose manifest lies on a dead sector of the only node can't be changed until it is mended or purged.
