# A forwarded expiry closed a newcomer midway

Found by a model that tested the forwarding of expiries as a user would, with a script of this name.

A feed renamed a to b to c and used b again. A date on a closed the new b too, since the text was checked only at the first id.

An id that the text has left, and that has another digest now, is passed over (`isNewcomer`). Test: `TestADatePassesANewcomerOnItsWay`.
It costs a scan of links at such an id. A newcomer with no digest, or one that has moved on, is still closed.
