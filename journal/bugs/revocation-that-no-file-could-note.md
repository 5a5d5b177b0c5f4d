# A revocation that a read-only or hung disk could not note was forgotten

Found by a model that read the code while mending its neighbours, and shown by the tests below.

## How it showed

An access point enforced a revocation that its disk would not take, was restarted while cut off, and let the credential in.

## Cause

Both copies, and the mark that says that they are behind, were on that disk.

## Fix

When a write fails or hangs, the signed list goes into the machine's folder for temporary files before it is enforced. A start takes the newest of the three copies, and the spare one is removed once the disk has caught up. Tablets do the same. The units put that folder in memory, and keep it across a restart.

## Tried and left

A power cut still loses it. The machine's whole state is then that of one that lost power just before the revocation, so no rule can tell them apart. It could only refuse everybody after every unclean stop until it reaches the origin, and serving through a district's power cut is a promise.
Refusing after a start on a disk that is still read-only was weighed too. Serving from such a disk is promised as well, and nearly all have missed nothing.

Such a site [no longer confirms the change](site-confirms-what-it-has-not-saved.md), so the command names it.

## Test

internal/revocation/spare_test.go, `TestWhatIsEnforcedWhileTheDiskHangsIsInTheSpareCopy`, and the move `killOnDeadDisk` of `TestCredentialsFollowTheirModel`.

## Cost

A copy of the list in memory while the disk fails. If the temporary folder hangs too, a revocation is put off by two seconds and not one.
