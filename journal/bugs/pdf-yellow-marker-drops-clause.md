# A narrow yellow marker struck a clause out

**Found** by an independent check of clients and connectors, run by a model.

**Cause.** Only a stroke's thickness told a marker from a strike.

**Fix.** A pale, coloured band of about 3 points or more is a marker. Thin, grey and dark lines still strike.

**Test.** `TestPDFTellsAMarkerFromAStrike`.
