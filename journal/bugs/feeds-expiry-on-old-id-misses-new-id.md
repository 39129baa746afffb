# A feed's expiry on an old id missed the new id

Found by a model that tested the fixes to unchanged loads as a user would, with a script of this name.

One feed renamed a document, and another gave the old id an expiry. A date that came by a load followed no link.

A load's command now carries the date and its source, and the store applies them wherever that id's text has moved (`versions/expiry.go`).
Tests: `TestNoSourcePostponesAnExpiryPastAnothersDate`, which now renames, and `TestADateOnAnOldIDOvertakesALatePostponementOfTheNew`.

It costs one scan for links for each loaded document that has a date. An old id that has got other text is taken for another document.
