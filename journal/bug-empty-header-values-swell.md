# Empty header values passed a site's limit on memory

An independent fault test found it. 60 connections with no credential took a site from 7 to 118 MB, with legal frames. Each byte of a header's 16,000 empty values became a string of 16 bytes, before the request was counted.

Either end now decodes at most 64 names of 16 values, and a frame with more ends the connection. That is a new limit of the protocol, far above what a tablet sends.

`TestAHeaderThatWouldSwellInMemoryReachesNoHandler` in internal/api/multiplex shows it.
