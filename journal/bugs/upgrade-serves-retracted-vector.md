# A vector that 0.1.2 retracted was served after a change of model

A model that wrote none of the code found it, in testing the fixes to fingerprints. Only a retraction marked the embedding, so older ones had no such mark.

A load that matches the chunk now adds it. Until then, a new chunk with only a vector is held back, by the rule and at the cost
in [upgrade-serves-retracted-cell](upgrade-serves-retracted-cell.md). Test: `TestAnOldMarkOfAVectorGainsItsSpace`.
