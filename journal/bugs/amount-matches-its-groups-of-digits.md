# An amount matched its groups of digits

- **Found by** a check of the fixes to search, which a model ran.
- **It showed** as `$750` finding "USD 250,750".
- **Cause.** The fix for "pages 101,102" took any rising groups of three digits for a list.
- **Fix.** A list needs a word before it, such as "pages" or "pp.". Near neighbors are no evidence: 250,251 is an amount too.
- **Test.** `TestAnAmountIsNoListUnlessAWordSaysSo`. `TestAPhraseMayChangeItsReadingAtAnyWord` now has "pp." before its list.
- **Cost.** After any other word, 101,102 is only an amount, as in 0.1.2.
