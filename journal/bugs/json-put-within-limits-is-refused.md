# A JSON put within the limits was refused

- **Found by** an independent check of the bounds on requests, which a model ran.
- **It showed** as "more than 2000000 items" for a million metadata entries.
- **Cause.** JSON's count took each key and each value for a part, where the binary one takes the entry.
- **Fix.** It counts the entry.
- **Test.** `TestAnEntryOfAMapIsOnePart`.
- **Cost.** None.
