# A plain put of an unchanged date expired a renewal

- **Found by:** An independent check of the fixes to feeds and fingerprints, which a model ran.
- **It showed:** A program put a lapsed id with its old date and a new status, and the renewed new id vanished.
- **Cause.** Every plain put that made a version counted as news.
- **Fix.** Its date is news only if it differs from the id's last one, or the id had other words before.
- **Test.** `TestAPlainPutBindsTheNewIDOnlyWithADateThatIsNews`.
- **Cost.** None. A load's date on an old id still overrides another's renewal each time, as it does on one id.
