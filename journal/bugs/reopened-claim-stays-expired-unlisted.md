# reopened-claim-stays-expired-unlisted

**Found by** a model.

**How it showed.** A reopened claim's line had no expiry. The feed's old one stayed, nobody could read the claim, and nothing listed it.

**Cause.** A kept expiry was reported only if the line named a date.

**Fix.** A line without one is listed while its own feed's expiry hides it, and when it takes in an expired document. Silence still lifts nothing.

**Test.** `TestALineThatAnOldExpiryHidesIsListed`.
