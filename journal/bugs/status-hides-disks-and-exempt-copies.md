# The status hid a disk's size, and copies on exempt sites

Found by independent tests on real processes, by a model.

## A registered size that did not hold

An access point ran with 0.08 GB, and was registered anew with 0.3. The API said 0.3, plans went by 0.08, and the status was `settled`.

| option | verdict |
| --- | --- |
| Send the registered size to the device | A slip in one list could overfill 12,000 file systems, and only the device knows what else is on its disk |
| Let the device's word replace the registered one | A stolen access point could claim a huge disk, and draw the copies of others |
| Refuse the registration | An operator who enlarges a disk must change one of the two first |
| **The less holds, and both are shown** | Kept. Each bounds the other for a reason |

The API gives `disk_gb`, by the very function that plans use, and `own_storage_gb`. The headline names the sites that disagree by over a thousandth. `settled` stays true, since `status --wait` waits for work, and there is none.
Test: `TestTheLessOfTwoDiskSizesHoldsAndTheStatusNamesTheSite`.

## Done, with 16 copies missing

A chunk is at its target once all but the exempt hold it, so that one slow site doesn't set the pace. The count behind `done` left those copies out, and nothing else counted them.
The last round now counts a second time with nobody exempt, and the status gives the difference and the sites. The stage stays `done`: `shortfall` raises an alert that asks for more disks.
Test: `TestTheStatusCountsTheCopiesThatOnlyAnExemptSiteLacks`.
