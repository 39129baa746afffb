# A footer that many files lost closed new files

Found by a model, with the script of this name, while testing the links between files.

Ten letters with one footer were deleted, and three new ones took their walls and expiry. Only the files that kept a sentence made it
boilerplate. Now it links nothing once four files that are unlike each other have or had it. Files to which it was moved, and those from
which it is retracted, don't count. Three was considered, but a paragraph and two quotations of it are not yet a template.

Tests: `TestAFooterLinksNoFilesHoweverTheyComeAndGo`. For the other side, `TestAClauseIsNoBoilerplateForHavingBeenMovedOften` and
`TestAClauseIsNoBoilerplateForHavingBeenRetractedFromManyFiles`.
Cost: no wall follows a paragraph that four unrelated files had, even if all four are walled. The import warns when one loses it.
