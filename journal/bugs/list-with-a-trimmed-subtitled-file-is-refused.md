# A list with a trimmed, subtitled MP4 was refused

Found by an independent test of recent fixes, by a model. No release had it.

## How it showed

An `.ffconcat` list with a clip that `ffmpeg -ss ... -c copy` had made was refused, for "a trim that would put it out of step".

## Cause

ffmpeg misplaces the cues of a trimmed MP4, and a list has no way to ignore the edit lists of its files. So the refusal was true, but of an ordinary file.

## Fix

The cues of such a list are read from each file by itself, and moved as far as the list moves that file's picture.
The first try took the files from `Parts`, which sorts them and names each once.
It is still refused if the list plays only a part of a file, or if ffmpeg would misplace a picture or a sound.

## Test

`TestTheCuesOfATrimmedFileKeepTheirTimesInAList`.
