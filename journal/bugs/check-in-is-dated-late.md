# A check-in that waited was dated late

Found by reading, when nodes began to keep check-ins until there is a leader. The leader dated each as it arrived, so a tablet's last contact could be later than the truth by the length of an outage.

A node now sends each with its age, by its steady clock, so clocks needn't agree. One that a later contact has overtaken changes nothing.
The age is a new key in the nodes' summaries, which an earlier leader ignores.

`TestACheckInThatWaitedKeepsItsDate`, in internal/rollout/fleet.
It passes if the node never sends the age, so `TestACheckInAgesWhileItWaitsForALeader` checks that.
