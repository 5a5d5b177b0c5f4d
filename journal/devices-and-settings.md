# The list of devices, and central settings

## The problem
The origin knew a tablet only for five minutes after a passenger had used it, and only by its vehicle. One that was broken, or stolen, looked like one that was idle.
Changing a cap or an age limit meant editing a file on 60,000 devices.

## Who a tablet is
| option | why, or why not |
| --- | --- |
| The vehicle's name in the reports that exist | An idle tablet that stands still sends none. A vehicle's tablets can't be told apart, and anybody can claim any name |
| A random number in the spool | Each wiped spool leaves a row that is quiet for ever, and nothing ties it to what an operator can revoke |
| The credential's name | TLS proves it, the origin knows those that should exist, and revoking one ends its row. But a pilot that shares `tablet.pem` has one row |
| **That and the vehicle's name** | Chosen. A tablet that moves leaves a row behind, so only a credential's latest row is kept for good |

That costs some privacy: an access point used to keep a credential's name to itself. It now passes it on every 15 minutes, and the first origin node drops where it came from.
Checking in only over cellular would have told nobody a place, but would leave out every tablet without a modem.

## Where last contacts are kept
A check-in every 15 minutes is 67 a second, and access points add 600. Written one by one, that would be many times all other writes to etcd.

| option | why, or why not |
| --- | --- |
| Only in the leader's memory | Each election would forget exactly the devices that are quiet |
| A blob, as the traffic is | It would need its own part in collection and salvage, and a leader of an earlier release deletes listed blobs that it doesn't know |
| **64 pages in etcd, one every 10 s, and only if it has changed** | Chosen. The rate of writes doesn't depend on the fleet. Backups have them, and earlier releases ignore them |

`go test ./internal/rollout/fleet -run x -bench Devices`, with 60,000 tablets on two cores. They are not enrolled there, so a real list also pays for reading 60,000 holders.

| | |
| --- | --- |
| in etcd | 1.7 MB, so 26 kB a write |
| the whole list; a search; a scrape | 223 ms; 155 ms; 102 ms |
| 60,000 tokens from one `credentials tokens`, at one node | 3.1 s |

Nothing was done to speed those up: a scrape every 15 s is under a hundredth of a core.

## Settings that can't cut a device off
The usual answer is to apply a change on trial, and undo it unless the centre is reached again. That needs two saved versions and a timer on each device, and
an outage of the origin would undo good changes. We keep addresses, credentials and interfaces out of the settings instead, the licence server's too. That leaves two ways to do harm:

| way | rule |
| --- | --- |
| Too high a backhaul rate lets transfers fill the link's queue, and the heartbeats' answers with it | A rate above the device's own holds only while the origin has answered in the last minute. It has no state to save |
| Too low a cap stops cellular, on a road with no access point | Check-ins are not held to the central cap |

The first is a precaution. No run has shown a high rate cutting a stream.

Tablets get theirs through any access point, so the origin signs them, with a stamp that orders them. The stamp has the era, or a restored origin could never replace what its backup lacks.
For tablets the lower of the flag and the setting holds, so that a limit for the fleet can't raise a school bus's.

A wrong guess: check-ins could simply ride on hellos. A tablet in its depot says one hello and then stays connected, so it would have gone quiet in range of a working access point. It now says one after a minute with none.

## How soon a setting arrives
A node looks at the settings when it answers a heartbeat, and the next heartbeat says that they are in force. So the least is 2 s to arrive everywhere and 4 s to be known. Waking all streams at once would save 2 s that nobody would notice.

`bench/control-plane.sh settings DIR`, on `roadside city DIR --titles 20 --chunks 20 --vehicles 2000 --history 300 --warmup 1 --scored 1 --disk-share 0.2`: 12,000 agents and three nodes,
all on two cores. Seconds from the command's start until the leader lists none as behind:

| | first run | second run |
| --- | --- | --- |
| three changes | 6.6, 4.9, 4.9 | 4.8, 4.6, 5.0 |
| all but 40 that had been paused for 40 s | 8.1 | 4.5 |
| those 40, from their return | 2.2 | 2.1 |
| under a new leader | not within 140 s | 8.2 |

In the first run, tests were started on the same two cores during the last step. The nodes lost their majority again and again, until the run's time was up. The second had no such neighbours.

## Saving and sending

- The leader saves a 64th of the list every 10 s, so a new leader may show a last contact as up to half an hour earlier than it was, or an hour for one over cellular. Backups have the list.

An access point gets a change at its next heartbeat, or when it returns: 12,000 stand-ins all had one within 9 s (`bench/control-plane.sh settings`, with the origin on the same two cores). A tablet gets it from the next access point, within two minutes if it stands in range, or with its check-in over cellular.
Both keep their settings across a restart without the origin. `roadside devices` shows who is `behind`, as devices of release 04da27c stay. After a restore, all go back to the backup's.

- The origin refuses a request with any bad value whole. A device passes over a value that it can't read.

## What is left
- `roadside-tablet` can't take a token itself, as an access point can. `ap.Enrolment` would do, with a role and a folder that the unit may write.
- Tablets have no groups, such as a depot, and a single site has no settings of its own.

Existing tests that changed: the tables of routes, the console's fake origin and the alerts' cases each gained rows.
