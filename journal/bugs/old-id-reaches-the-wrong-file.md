# old-id-reaches-the-wrong-file

**Found by** the check of holds and audit, which a model ran.

**How it showed.** A file was renamed twice, and an unrelated file took its middle name. A hold, retraction or purge of the first id hit that one, and missed the real file. The wall in the same script is the permission store's half.

**Cause.** The store followed each id's present `moved_to`, which the next put overwrites. The importer also names a vacant id's whole family as givers of whatever file takes it.

**Fix.** Links join version numbers, and a walk stops where one file's versions end. A giver that shares only the name gets no link. See [links between versions](../links-between-versions.md).

**Test.** `TestAnOldIDPassesTheFileThatTookItsMiddleName`, `TestANamesakeIsNoPlaceOfTheFile` and the two twin tests in `store/versions/places_twin_test.go`.

**Cost.** New records in the version store, and an upgrade step. A retraction, and a put that replaces a file, each scan a few more prefixes.
