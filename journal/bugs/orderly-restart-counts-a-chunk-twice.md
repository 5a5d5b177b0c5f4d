# An answer that was resumed late counted as a seek back

Found by an independent test of the clients, by a model.

## How it showed

`orderly-restart-counts-a-chunk-twice`: across 500 orderly restarts, three of 16 films of 300 s were counted as 304 s.

## Cause

The next tablet resumes an answer that the last one kept, though the player may have all of it and be asking for later chunks. If the chunk two further on was handed over first, the view's passage took the resumed one for a seek back.

## Fix

Once a chunk's count is saved, and before its first byte, the kept request notes it in `Roadside-Counted`. A resumed answer doesn't count those chunks again.

## Considered, and left

To count no resumed request that is behind the passage would lose a real seek back that was waiting at the restart.

## Test

In tablet: `TestAResumedAnswerIsNoSeekBack`, which fails without the fix on the published playlist, and `TestASeekBackThatWaitsThroughARestartCounts`, which guards against the rule that was left.

## Cost

One more message to the port keeper for each chunk that ffmpeg or mpv is given. An answer has no such note if an earlier release kept it, or if the count could not be saved. The passage alone judges those, as before.
