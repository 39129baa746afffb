# A release served a whole retracted sentence

Found by an independent check of loads, run by a model.

**How it showed.** It lay between two stops that followed short words.

**Cause.** Either stop might have been an abbreviation's, so the sentence was only a doubt.

**Fix.** Five words or more that are back as a sentence of their own are sure, unless they end in a title such as Mr.

**Test.** `TestASentenceBetweenStopsAfterShortWordsIsNoDoubt`.
