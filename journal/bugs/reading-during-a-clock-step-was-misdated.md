# A reading during a step of the clock was misdated

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** A gateway's clock was two hours slow, and was set right while a read waited. The trail dated that read two hours early, and `audit who` left it out.

**Cause.** A request's start was the earlier of its two possible dates, which allows only for a step back.

**Fix.** The snapshot's time says which setting of the clock was right.

**Test.** `TestARequestIsDatedByTheSettingOfTheClockThatItsSnapshotHas`. Only the script has shown it on a real process.
