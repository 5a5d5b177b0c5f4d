# A picture that moved its PID briefly, or with an overlap, was lost

Known from reading the code, and then reproduced.

## How it showed

A broadcast passed if its picture was under another PID for less than 1 s, or if both PIDs were on the air for a moment. In the second case all the rest of the film was lost.

## Cause

Streams were compared as spans with pauses of over 1 s, and one shared moment made them two pictures.

## Fix

Each packet of a stream that is left out is counted as beside the kept stream, or alone. A pause is a missing frame, at the stream's own rate. Packets that are alone refuse the file, unless their stream runs beside nine tenths of the kept one, or they are a few among many. MPEG-PS is checked too.

## Test

`TestAPictureThatMovesBrieflyOrOverlapsIsRefused` in internal/publish/cut.

## Cost

A multiplex is refused if another channel begins well into it, and also outlasts the kept one by over 24 frames.
