# mpv and ffmpeg were shown a codec that they had ruled out, or lost a dub

Found by an independent test of real players.

A title had H.264, and a larger HEVC that was HDR, or lacked a dub, or only said `VIDEO-RANGE=SDR`. With `codecs=h264`, ffmpeg was given the HEVC alone. With no `codecs`, the dub that only the H.264 had was missing.

Codecs were compared only among ladders with the very same content, so the HEVC stayed as the only one of its kind. ffmpeg was then shown the largest ladder of each language, going by the picture's own chunks, and not by its separate sounds and subtitles.

One rule, `Title.covers`, now says whether a ladder comes with all that is said or written in another. A ladder is left out, for its codec or for its size, only if one that stays covers it. Sounds are counted by language and characteristics, and by name only for want of a language, since names differ by group. An independent test of the first version lost a dub that had no language.

Five of the eight rows of `TestAPlayerThatKeepsToOneVariantHasItsCodecAndEveryLanguage` failed before.
