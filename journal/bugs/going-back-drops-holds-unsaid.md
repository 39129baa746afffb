# A lost hold's text was erased, and nothing named holds or the directory

An independent check found it, with the script of this name. A model ran that check.

**How it showed.** After the release a kept copy was erased as nobody's, and a leaver's deletion got 404.

**Cause.** The advice named only revocations and retractions, and nothing looked for copies without records.

**Fix.** `release` gives such copies records and a hold. Status, `accept-loss` and `release` name all that must be repeated,
SCIM provisioning included, and the time that was lost.

**Test.** `TestWhatTheLostWritesErasedOrHeldStaysSo`.

**Cost.** Copies of versions that were lost too are held under `picket-recovered`, and every purge's receipt names that id
meanwhile. The directory's lost records are named, not recovered.
