# Empty header values passed a site's limit on memory

An independent fault test found it. 60 connections with no credential took a site from 7 to 118 MB, with legal frames. Each byte of a header's 16,000 empty values became a string of 16 bytes, before the request was counted.

Either end now decodes at most 64 names of 16 values, and a frame with more ends the connection. That is a new limit of the protocol, far above what a tablet sends.

HTTP/1 had the same fault. 380 strangers, each with an unfinished header of 4,000 short names, took a site from 8 to 203 MB. net/http parses that before any handler runs, and has no limit on names.
Lowering its limit on bytes would still have left some 60 MB, by count, and refused long passes. So a connection now counts as one more for each kB of header beyond 2, and the same strangers reach 33 MB.

`TestAHeaderThatWouldSwellInMemoryReachesNoHandler` in internal/api/multiplex and `TestALongHeaderCountsForItsMemoryBeforeItHasEnded` in internal/api/wire show it.
