# A repeat of a lost move that brought no text ended the guard on its old id

**Found** by an independent check of the fixes, run by a model. The line that repeated the move was skipped as outdated. A replay of the version that had left was then served without its walls.

**Cause.** `ReadLostDepartures` dropped a departure once its move was declared, though the declared one knew neither the text nor its digest.

**Fix.** It is dropped only if the repeat has brought a version that it knows. With other text it still says which versions are outdated. With none it stays whole.

**Test.** `TestARepeatOfALostMoveThatBringsNoTextLetsNoReplayIn`.
