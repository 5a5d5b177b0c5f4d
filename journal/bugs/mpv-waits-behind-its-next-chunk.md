# mpv waited behind its own next chunk

## The problem
`TestASeekThatHadToWaitForTheChunkBeforeIsNoGap` failed once on a busy machine, with "connection reset". It passed 150 repeats on three cores, and 175 with the process paused at random.
With 80 copies on one core it failed within a minute, at 04da27c too.

## The cause
The reset was only the end: the player's socket had filled with filler, and the test's server gave it up after 30 s. For all that time the tablet had fetched only the second chunk, which never came.

ffmpeg asks for the next chunk as soon as it has a header, and that is sent before its request waits. So the second request could be the first to wait, and take the playhead. No request moved a playhead
at which another waited. A film then stood still for a chunk that the access point had, until the one after it arrived.

The first guesses were wrong: a second's pause before the seek, which gives another error, and a descriptor closed twice.

## The fix
A request by such a player takes the playhead from the chunk after its own. [Taking its place before the header goes out](../unsteady-tests.md#two-of-ffmpegs-requests-waited-for-each-other) closes only this race: after a restart both requests are resumed at once, in any order.

`TestFFmpegsChunkDoesNotWaitForTheOneAfterIt` makes the requests in that order, and fails without the fix.
