# A part was lost where MPEG-PS was joined

Found by an independent test of publishing, by a model.

## How it showed

Two MPEG-PS files of one kind, joined with `cat`, came out whole. These were acknowledged with a part missing:

- MPEG-PS after MP4, Matroska, MPEG-TS and others, and MPEG-TS after MPEG-PS: the second picture was gone. So was the second of two GIFs.
- Two MPEG-PS files with MP2 and AC-3 sound, or an insert whose sound had another PID: that sound became a second language, and the default one fell silent.

## Cause

The openings of MPEG-PS and GIF were not searched for. In MPEG-PS the search began after the last packet, and ffmpeg reads on through the sound of MPEG-TS. The check of PIDs passed over every sound that is published.

## Fix

Both openings are searched for, and in MPEG-PS from the last picture. A published sound that takes turns with the default one is a move of its PID.

## Tried and left

The codes of a pack header and a system header, close together, with no look at the bytes between them: the tables of an MP4 of 120 frames a second count through both, and it was refused.

## Test

`TestAVideoThatIsJoinedToMPEGPSOrAGIFIsRefused` and `TestJoinedMPEGPSIsRefusedIfItsSoundMoves` in internal/publish.

## Cost

A broadcast with two sounds that are never on the air together is refused.
A second video whose opening is not searched for, such as NUT, Y4M or a bare stream, could still be lost, until [a later change](../accounting-for-a-video.md) replaced the search.
