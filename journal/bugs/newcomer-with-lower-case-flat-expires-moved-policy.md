# A newcomer with ", flat 2" expires the moved policy

Open.

- **Found by** a follow-up of known gaps, which a model ran. See [longer addresses](newcomer-with-longer-address-expires-moved-policy.md).
- **It showed** when the old id of the policy for "4 Mill Lane" was used for a lapsed one for "4 Mill Lane, flat 2". The first was hidden. With "Flat 2" it is served.
- **Cause.** Lower-case words after a last comma are taken for a note on the same document.
- **Tried.** Counting words such as "flat", "annex" and "building" as names. An independent check, which a model ran, then had an expired policy served,
  once its old id gained ", annex 3", or ", Cancellation 2020" after "building". That is worse, so it was undone.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
