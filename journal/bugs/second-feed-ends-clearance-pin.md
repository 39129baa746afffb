# second-feed-ends-clearance-pin

- **Found by** the follow-up of leads, which a model ran.
- **How it showed.** A second feed's raise let HR's unchanged file restore a clearance that a person had lowered.
- **Cause.** Any feed that could open a key dropped its whole pin.
- **Fix.** The pin stays closed to every source that still waits (`reopen`), and such a source can't share in what the other feed opened.
- **Test.** `TestALoweredClearanceBindsEachFeedUntilItAgrees`.
- **Cost.** Such pins last until each feed agrees.
