# grouped-shape-beside-slide-is-served

**Found by** a model.

**How it showed.** A shape beside a slide was served if it was in a group or was placed by its layout. So was text that a style struck out.

**Cause.** Only a top shape's and a run's own properties were read.

**Fix.** Places pass through groups, and places and looks are inherited from layouts and masters (`extract/slidesight.go`). A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestASlideIsReadByWhatItsShapesAndRunsInherit`.
