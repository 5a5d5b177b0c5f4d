# The bit rate chose the language

Found by an independent test of publishing, by a model.

## How it showed

English in AAC was the main sound, beside French in E-AC-3. mpv played French.

## Cause

Each codec had its own group of sounds, with its own default.

## Fix

Every group has the film's default sound, and every sound that exists in AAC.

RFC 8216 wants the same members in all groups. We did not go so far: the French would put `ec-3` into every variant's `CODECS`, and a browser without that codec would be left with none.

## Cost

A sound that is neither the default nor in AAC is still offered only in its codec's variants. A film whose default sound exists only in E-AC-3 no longer plays, in another language, where that codec is lacking. `publish` warns of that.

## Test

`TestNoChoiceOfCodecChangesTheLanguageOfDASH` in internal/publish, which failed before.
