# Some merges kept the host's readers

- **Found by:** An independent check of the fixes to feeds and fingerprints, which a model ran.
- **It showed:** A feed moved text to an id with other readers, who read it: if the two were parts of one split, if the old id came in the
  same import, or if the host was retracted and reinstated.
- **Cause.** The import didn't tell the store that these moves bring other text.
- **Fix.** A common first id counts only with links from the old id to the new one. An old id in the input counts as stored, and a retracted
  host as in service.
- **Test.** `TestAMergeOpensNothingWhateverTheTwoIDsHaveBeen`.
- **Cost.** Release 0.1.2 stored no links for feeds. A document that it renumbered twice loses, once, the readers that its middle id lacks,
  if that still has rows and is named. `picket lift` lists them.
