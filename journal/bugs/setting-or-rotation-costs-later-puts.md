# A setting or a rotation on a restored cluster cost it the old one's later puts and grants

**Found** by an independent check of the operator's tools, run by a model. It followed the manual, which has the admin key rotated before the release.

**Cause.** A write counted as a client's by its author, and these commands write as `admin`. So the release brought in only restrictions.

**Fix.** A change that touches only the records of settings and rotations is no client's. One write of `reset-clock` has no record at all, like a client's repeated wall, so that command now has an author of its own. An exact catch-up keeps the note of an admin key that ended here.

My first idea, any record that no backup has, was wrong: a client's write that changes nothing leaves only such records, and must count.

**Test.** `TestAnOperatorsSettingsCostARestoredClusterNoLaterWrite`, seen to fail, and the finder's script with each command. The kept note has no test.
