# A stale replica costs a round, and is no flaw

**Problem.** At full size, searches by words stalled for 3 s, and hybrid ones collapsed while the mean index node was a third idle. Some nodes were at 100% and their peers idle, and one profile showed only ordinary
searches, three times its share. The likely cause: a replica that lacked what a peer had half a second ago was never chosen, at any load. So when two of three were a moment behind, every call and hedge went to the third.

**Rule.** A replica that has what was freshest 4 to 8 s ago only costs more: as much as one that takes 50 ms with six calls in flight. One that is further behind, or lacks what a search needs, is still a last resort.
A call no longer joins a pending write to a replica that has 96 in flight. Stripes and copies still go only to fresh replicas, and with one such they are not made.

**Not measured.** The cause is read from the profiles and the code, and the cost is an estimate. Only a test of the choice shows the change.
