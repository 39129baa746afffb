# A dated put on an old id misses the new id

Open.

Found by a model that tested the forwarding of expiries as a user would, with a script of this name.

A plain put's date on an old id does not reach the new id, since only loads name a date to forward. Nothing was tried.
