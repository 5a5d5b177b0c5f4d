# A change of rung stops a joined film in Chromium

Open. Found by an independent test of mixed ladders. Release 6 has it too.

An MPEG-TS ladder was joined from parts, and within its second chunk the parameter sets change to other IDs, as with x264's `sps-id=3`. When the tablet changes rung at that chunk, Chromium reports a decode error, and the page stays paused with no message. ffmpeg plays the same bytes rightly, and so does the page with `published.m3u8`, or if the IDs stay.

The likely cause is that hls.js makes a new init section at a change of size, from the chunk's last sets, which lack those of its first group. That is not confirmed, and no fix has been tried. `publish` already follows each chunk's sets, so it could leave such a rendition unmixed.
