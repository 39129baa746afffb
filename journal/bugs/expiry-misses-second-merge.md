# An expiry missed a second merge between the same ids

- **Found by:** An independent check of the links between old and new ids, which a model ran.
- **It showed:** A feed split a leaflet off a bundle, and later merged the rest into it. A load expired the bundle, and the leaflet served its text on.
- **Cause.** A feed may repeat `moved_from` every night, so two ids got only one link. That knew nothing of the bundle's later text.
- **Fix.** If the old id has changed since, the gateway compares the texts. A document that gains most of the old id's sentences that it
  lacked gets another link, and inherits as in a first move. Holds, retractions and purges follow that link too.
- **Test.** `TestOnlyTextThatIsGainedMakesASecondMerge` and `TestADateReachesTheNewIDJustIfItsDocumentHasMovedThere`.
- **Cost.** Such a load reads both documents from their shards. A footer that both ids get in separate loads looks like a merge if it has more
  sentences than the old id has of its own. A load's date misses a second taking of half the sentences or fewer, which `picket expire` reaches.
