# A quoted cell was split into synonyms

**Found** by an independent check of queries, run by a model. "Harlow, Mead and Thorne" made Harlow a synonym.

**Cause.** A cell could list several entries, and nothing tells such a list from a name.

**Fix.** A line with two kinds of separator is refused, with its number.

**Test.** `TestABadLineIsNamed`.
