# A feed's merge ended a person's move of the document that took the text in

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** when a person had moved a document to a closed folder, and its feed merged another into it and then renamed it. The feed's row put it back in the open folder.
  A check of the fixes met it too, with a document that a person had filed by hand.
- **Wrong guess.** That the rename failed to carry something. The same row opened it without any rename.
- **Cause.** The merge withheld the document for the feed that had placed the other part, and forgot who had placed the document itself.
- **Fix.** Only a feed that placed both may place it again, as was already so for a merge under a new id.
- **Test.** `TestAFeedPlacesAMergesHostOnlyIfItHadPlacedThatToo`.
