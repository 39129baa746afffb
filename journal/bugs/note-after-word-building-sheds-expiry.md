# A note after the word "building" shed an expiry

- **Found by** an independent check of a fix, which a model ran. No release had it.
- **It showed** when an old id was expired, and gained ", Cancellation 2020" after "building". Its new id was still served.
- **Cause.** [An attempt at lower-case addresses](newcomer-with-lower-case-flat-expires-moved-policy.md) took such words for names, so the comma set off no note.
- **Fix.** That attempt was undone.
- **Test.** `TestANoteMayFollowAWordForPartOfAnAddress`.
