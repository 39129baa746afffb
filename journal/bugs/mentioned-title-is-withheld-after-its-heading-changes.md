# mentioned-title-is-withheld-after-its-heading-changes

**Found by** an independent check of retractions, which a model ran.

**How it showed.** An innocent title was withheld when its served heading changed, since a retracted sentence mentioned its words.

**Cause.** Every title that overlapped a retracted chunk was remembered.

**Fix.** One that a served chunk has is remembered only if it has a retracted sentence or line, or overlaps a retracted heading.

**Test.** `TestATitleThatRetractedTextOnlyMentionsOutlastsItsHeading`.

**Cost.** A title that is part of a retracted sentence, and was served as text too, stays when that text goes.
