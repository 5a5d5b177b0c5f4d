# A disk that failed only to read was taken for sound

A lead from an independent test of the stores, by a model.

## How it showed
With a model of the page cache, `store.Probe` passed on a disk that read nothing. The access point then deletes each copy that has been asked for and stays unreadable for a minute.

## Cause
The probe read back a block that it had just written, which came from memory.

## Fix
It first has Linux drop the file's cached pages.

## Test
`TestADiskThatWritesAndCannotReadFailsItsProbe` in `internal/store`. It was not tried on a real disk that fails so.

## Cost
While eight random copies all fail, the store's page cache is emptied once a second. Other systems than Linux are as before.
