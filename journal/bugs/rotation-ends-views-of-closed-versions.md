# A rotation ended the views of withdrawn and replaced versions

Found by a model that read the journal against the promises. keys.md said both that nothing stops, and that the third step ends these views.

## How it showed

On real processes, all 16 views that met both a withdrawal and a rotation got 503, in either order, however they had begun and by either link.
The other 80 views of `TestViewsGoOn` went on.

## Cause

The third step voids the old key's passes. A tablet got a new one only by a look-up, which gives none for a closed version.

## Options

| option | verdict |
| --- | --- |
| Accept the retired key's passes for a day | A thief of that key would open every embargoed title |
| Sign an old pass again as it is | It launders the same forgery |
| Renew only between the second and third steps | After a leak the steps are taken at once, and a tablet may be in a tunnel. It launders too |
| **Sign only what the catalogue bears out** | Chosen |

We had written that no fix was possible, since an old pass can't be told from a forged one. It can't, but it need not be: the origin can know whether such a pass could have been given.

## Fix

Each version's record now says when it was last open. `GET /v1/pass` takes a pass of any of the cluster's keys, and signs one from the catalogue, dated no later than
the old one or that time. So a version that was never open gets none, and none outlasts what an honest tablet could hold. It has no nonce, so it can't stand in for a look-up.
Until the origin has refused a renewal, the tablet doesn't take a 404 for a chunk as final.

## Cost

- A thief of the old key who also has a good tablet's credential can fetch, after the third step, a version that closed in the last 24 hours. A purge stops that.
- A new route at origin nodes and access points, and two optional numbers in a version's record. A withdrawal writes that record too.
- A version that an earlier release withdrew has no such time, so its views end as before.

## Test

`TestViewsGoOn` in test/outside, which failed as above. `TestAfterARotationOnlyAPassThatTheCatalogueBearsOutIsRenewed` in internal/keep/origin plays the thief.
