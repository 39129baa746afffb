# Text that a hold by a fast clock had kept outlasted its release

- **Found by** an independent check of nodes that half fail, which a model ran.
- **It showed** with a gateway a day ahead when the hold was placed. After the release, `ReadKept` went on giving the retracted text.
- **Cause.** The copy was dated by that gateway's clock, and a release kept the later of that minute and its own.
- **Fix.** From protocol 4, a release dates all of the document's copies by its own minute, which a majority's clocks vouch for.
  Having the hold's minute vouched for would make a hold wait for the permission store.
- **Test.** `TestASweepDropsOnlyWhatIsDueAndNotHeld`.
- **Cost.** Every release's minute must be sound, [a catch-up's too](catch-up-dates-release-by-slow-clock.md).
