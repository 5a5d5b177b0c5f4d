# A paused player skipped chunks on a full box

**Found by** a review of the code.

**How it showed.** Whoever had paused for two minutes while 40 others played got a 503 for each chunk, which mpv and ffmpeg skip.

**Cause.** A turn was refused before the request reached the code that keeps such players waiting. A viewer who came back counted as a newcomer.

**Fix.** Such a player waits for its turn as for a late chunk. There are 8 spare turns for those who come back, having watched for a minute. To let them displace the latest viewer would have let early seats stop anybody's film.

**Tests.** `TestAPlayerThatSkipsWaitsForItsTurnAndIsGivenNothingPastAChunkThatItMissed` and `TestWhoeverHasPausedGetsASpareTurnAndStopsNobody`.

**Cost.** Up to 48 seats play at once, which is the most that a site counts. A flood still keeps newcomers waiting: [a key proves no passenger](../seats.md#floods).
