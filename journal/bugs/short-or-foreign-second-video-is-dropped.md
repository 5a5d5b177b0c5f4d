# A short second video, or one of another format, was dropped

The short part was a known issue. An independent test of the clients, by a model, found the Ogg. The rest showed when a model joined files of 20 kinds.

## How it showed

Videos that were joined with `cat` were acknowledged as one of them: where either lasted under 2 s, in Ogg and WTV, and where the two were in different containers.

## Cause

Any step back of under 2 s passed for a recorder's slip. A second header was looked for in three formats, each by its own rule, and only of that format.

## Fix

Each picture that ffmpeg gives must have a time of its own, and what it leaves unread must be no video.

- A slip must lie within the recording: it goes back by under half of what came before, and the clock then passes where it was.
- The bytes after the last packet are searched for the opening of any common container. That replaces the three rules.

## Tried and left

A rule for a second AVI header: ffmpeg plays both parts, so none is needed. Ogg keeps a rule of its own, since ffmpeg may read on into the second video, and then fails with a cause that helps nobody.

## Test

`TestVideosThatAreJoinedEndToEndAreRefused` and `TestVideosOfTwoFormatsThatAreJoinedAreRefused` in internal/publish. Both rules have gone with [a later change](../accounting-for-a-video.md).

## Cost

Every video's packets are listed twice more, which reads the file twice. A slip in a recording's first or last seconds is refused. [A part of one or two frames](joined-part-of-a-frame-or-two.md) and [MPEG-PS after another format](joined-mpeg-ps-loses-a-part.md) passed until later fixes.
