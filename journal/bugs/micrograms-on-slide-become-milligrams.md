# micrograms-on-slide-become-milligrams

**Found by** a model.

**How it showed.** 50 µg, with an m in the font Symbol, was served as 50 mg.

**Cause.** A run's font wasn't read.

**Fix.** Symbol fonts are read as in Word files, on slides and in cells. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestASlideIsReadByWhatItsShapesAndRunsInherit`. `TestACellIsReadAsItIsShown`.
