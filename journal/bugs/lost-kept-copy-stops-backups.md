# A kept copy without content stopped all backups

An independent check found it, with the script of this name. A model ran that check.

**How it showed.** Every search was partial and every backup failed, and nothing named the hold.

**Cause.** The copy's record stayed live, and nobody could name it to put or retract it.

**Fix.** `release` lists such a version as lost, as a put that replaces one does. Without a loss it does so only if every
index node answers.

**Test.** `TestALostPurgeIsFoundOnceTheIndexIsBack`, `TestContentThatEveryReplicaHasLostCanBePutAgain`.

**Cost.** A disk that turns up afterwards has the copy erased.
