# A corrected amount lost digits

Found by a model that tested the file readers with the script `pdf-corrected-amount-loses-digits`. 25000, typed over a whited-out 15000, was served as 2. 15900 was served as 150009.

**Cause.** PDFium drops a letter that is drawn where the same one stands. And two text objects with the same bounds were drawn together, so the covered one seemed seen.

**Fix.** A word is doubted if its object has a covered letter within it that nothing replaces, or shares its bounds with one that has other letters in the same places.

**Test.** `TestPDFDoubtsAWordThatIsRetypedInPlace`.

**Cost.** The sentence is left out, with a warning; the new amount isn't recovered.
