# A gateway's fast clock froze a feed's document

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** A load without a date went through a gateway whose clock was a day ahead. For a day the feed could neither edit nor withdraw that document.

**Cause.** The load was dated by the gateway's own clock, and a document keeps its latest date.

**Fix.** It is dated by the time that most of the version store's clocks have reached.

**Test.** `TestAGatewaysOwnClockDatesNoLoad`.
