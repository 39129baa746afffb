# An offer shed its wall in a colleague's folder

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when `alice/offer-smith.md` became `bert/offer-smith.md`, with other sums and Bert's name in its text.
- **Cause.** The colleague passed for another party, which outweighed the client's name (`isForAnother`).
- **Fix.** Not if the old file has lost the text, and the new one keeps a name that no peer has, along with its title or all such words.
- **Test.** `TestAnOfferKeepsItsWallInAColleaguesFolder`.
- **Cost.** A letter to a namesake, under the same file name in another folder, takes the restrictions of a deleted one.
