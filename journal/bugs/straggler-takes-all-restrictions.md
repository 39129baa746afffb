# A file with an old footer took the restrictions of all that had dropped it

Found by a model, with the script of this name, while testing the links between files.

2,000 files lost a footer, and ten new ones had it. It was a template's only if 16 gained it, so each was linked to all 2,000.
The rule, test and cost are in [cleared-inbox-closes-new-letters](cleared-inbox-closes-new-letters.md).
