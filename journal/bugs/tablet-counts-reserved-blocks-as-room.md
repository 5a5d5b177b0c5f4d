# A tablet counted reserved blocks as room

**Seen.** By reading, and then on a disk with 36 GB usable and 209 GB "free": `lacksRoom` said that there was room for 120 GB.
A tablet does not run as root, so its stock could take the room that it is meant to leave for views. ext4 reserves 5% by default, which on 128 GB is three times a view's spool.

**Cause.** It had a `statfs` of its own, which went by `f_bfree` and `f_bsize`. The first includes the reserve. The second is the best size for a write, and on some FUSE and network file systems is not the unit of the counts.

**Fix.** It calls `durable.FreeBytes`, as the origin does, which takes `f_bavail` and `f_frsize`. The two other calls of `statfs`, in the lab's disks and the tests' runner, are on tmpfs, where the pairs are equal.
A tablet that runs as root now leaves the reserve alone too.
