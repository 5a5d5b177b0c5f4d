# A file that hung at a site's start could freeze its whole process

Found by [the test that spoils each kind of file](../disk-kinds.md), when it was given the program that `make build` makes.

## How it showed

With `ap.pem.token` hanging, a site logged nothing and served nobody, in 7 of 16 starts on a busy machine. It should do without that file after 5 s.

## Cause

Sites and tablets set the timer slack of all their threads, beside the rest of their start. Go stops the world for that, until each thread has taken a signal. One that waits for a disk takes none, so no guard's timer ran.
A program that is built with cgo skips the call, and the test built its own so.

## Fix

The slack is set before the start goes on. The test builds the program as it is shipped.

## Test

The trial `site ap.pem.token`. It passed in 13 of 13 runs afterwards. It is a race, so one run may miss it.

## Cost

None.
