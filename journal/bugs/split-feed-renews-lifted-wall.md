# A split's feed renewed a lifted wall

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** when two parts named one old id every night.
- **Cause.** The import learnt of only one new id for each old one, and took the other move for unfinished.
- **Fix.** `DescribeDocuments` gives them all.
- **Test.** `TestASplitThatIsNamedEveryNightBringsBackNoLiftedWall`.
- **Cost.** None.
