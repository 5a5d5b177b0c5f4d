# A site whose disk was unplugged filled the router's flash

Found by an independent test of devices' faults, by a model. So was its twin: a site whose disk came back served nothing, for good.

## How it showed

A USB disk was shut down and detached under a running site. The site made its folder again, on the flash below the mount point. The init script's test for that folder then passed, and after a restart the whole share went there.
When the disk was mounted again, the site went on with its dead descriptors, and nothing restarts a process that lives.

## Cause

A path leads to whatever is mounted now. 20 calls in 15 files made files or folders by path.

## Options

| option | outcome |
| --- | --- |
| Make no missing parents | Covers only a folder below the mount point. The origin's folder is the mount point itself, and is still there |
| Hold the folder open, and work through it: `chdir`, or `/proc/self/fd/N` | The kernel would enforce it, for etcd too. But every message would name `.` or a descriptor, the spare files are keyed by the path, and a tablet's disk could no longer be unmounted. Not built |
| Exit when the disk goes | The service manager starts the daemon on the bare mount point 2 s later. And a site with no disk can still tell the origin why. Not built |
| One check in `durable`, through which all files are made | Chosen. The linter keeps the daemons from `os.WriteFile`, `os.Create` and `os.Mkdir`. It can't tell an `os.OpenFile` that creates from one that doesn't |

## Fix

A daemon pins its folder at the start: it finds the mount point above it. `durable` makes nothing there while that has the device of its parent, or is missing. That costs two `stat` calls for each new file, and nothing on the root file system.
etcd makes its files only in folders that `durable` has made.

Once another device is mounted there, a site or an origin node exits with status 1, and its service manager restarts it. A tablet keeps no file open, and goes on.

A note among the temporary files names the mount point, so that a restart refuses the bare one. We first wrote the note when the disk was seen to go. With a real ext4 disk, etcd panicked at its first failed write, before anything had seen that.
The restarted node founded an empty cluster on the disk below. When the disk came back it wrote that cluster's ID there, and then took its own log for damaged.
Next we wrote the note at every start. That refused an operator who had killed a node, and taken its sound disk away to salvage it. So it is now written when the disk is seen to go, when a daemon ends with an error, and just before etcd panics.

An independent fault test then found three gaps:

- The origin's unit had a private `/tmp`, which systemd empties at each restart, by its manual. With the note deleted so, one node of three rejoined on the disk below. The unit now keeps `$TMPDIR` in `/run`, as the other two do.
- A site whose disk was mounted only after its start went on filling the flash through its open files, wrote its tables to the disk, and was "settled". An origin node had a check of its own. A daemon now also ends when a disk is mounted over its folder. It may still write there for a second.
- A folder that was a link, and had been pointed at a spare disk, was refused for the dead one. The note now counts only if the folder leads to the disk below.

## Test

`TestNothingIsMadeUnderABareMountPoint` in internal/base/durable, and `TestASiteSparesTheFlashAndEndsWhenItsDiskIsBack` in internal/cli.

## What is left

- A daemon that is killed, or crashes in another way, before it sees its disk go leaves no note.
- A reboot clears the note. Then only the service can know that a disk belongs there: systemd by `/etc/fstab`, and OpenWrt's script by the folder.
- A file that is made within microseconds of the unmount may land below.
- A bind mount from the same file system is not seen, and an app that links the tablet as a library pins nothing.
