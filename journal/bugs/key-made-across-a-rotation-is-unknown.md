# A key that was made across a rotation was unknown

- **Found by:** `picket chaos`, seed 9021, which a model ran.
- **It showed:** Every gateway refused a key that `CreateKey` had just returned, a few seconds after `rotate secret`, while one gateway was behind a slow proxy.
- **Cause.** Worked out from the code and the run's timing. A slow copy of the request derived its key from the old secret. The repeat found no record,
  derived another from the new secret, and was then answered from the first copy's receipt.
- **Fix.** `CreateKey` reads the record back after its write. If that has another key, it starts again, and derives the stored one.
- **Test.** `TestARepeatOfCreateKeyAcrossARotationReturnsTheKeyThatIsStored`.
- **Cost.** One more read. A repeat across the upgrade returns the same key with a later token.
