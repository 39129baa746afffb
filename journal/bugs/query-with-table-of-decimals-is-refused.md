# A query with a table of prices was refused

- **Found by** a check of the fixes to search, which a model ran.
- **It showed** as `invalid_argument` for a text with 300 prices such as $12.25.
- **Cause.** The fix for long queries counted every decimal as an identifier, since it may be a clause.
- **Fix.** In a query with over 256 identifiers, prices count as words. If that is not enough, all decimals do.
- **Test.** `TestATableOfDecimalsIsNotTooManyIdentifiers`.
- **Cost.** Among over 256 bare decimals, a clause such as 4.10 may be cut like a word.
