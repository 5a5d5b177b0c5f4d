# Subtitles showed their markup

Found by an independent test of publishing, by a model.

## How it showed

Cues had `\h`, the commands of a drawing, and a comment in braces.

## Cause

Every subtitle crosses ASS, and ffmpeg's WebVTT encoder copies what it doesn't know.

## Fix

markup.go makes WebVTT of the ASS events. Cleaning the encoder's output can't work, since it has dropped the tag that marks a drawing. Braces are a comment only in a stream that was ASS.

## Test

`TestSubtitlesReachTheTitleWithoutTheirMarkup` and `TestOnlyWordsAndStylesOfACueAreShown`.

## Cost

None.
