# A numbered reference linked strangers

- **Found by:** `picket chaos`, seed 9021, which a model ran.
- **It showed:** A new file had a chunk held back, since another folder's retracted sentence differed from its own only in a reference such as `a.folder.470`.
- **Cause.** A sentence's core, which links files, left out any number at the end of a word, as marks do within one document.
- **Fix.** The core leaves one out only where a footnote's mark would stand: after a plain word, below 100 unless punctuation comes between, and
  after a stop only if the sentence ends there. Keeping every plain digit was rejected, since a clause from a PDF would shed its wall again.
- **Test.** `TestSentencesThatDifferInAReferenceLinkNoFiles`, and `TestSentencesThatDifferInAPlainFootnoteLinkTheirFiles` for the other side.
- **Cost.** Nothing tells "server12" from "cellar12", so those still link by a guess, which is listed. A lone sentence whose plain footnote of three digits
  touches its word and changes as it moves links no files, as in 0.1.2.
