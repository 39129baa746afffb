# A feed's withdrawal waited behind its puts

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** On a slow version store, a row without text waited behind the feed's puts, and could be refused, while retractions went first.

**Cause.** Two fixes were made side by side. One listed the commands that restrict, and the other sent withdrawals in a new field.

**Fix.** That field counts too.

**Test.** `TestWhatTakesADocumentOutOfServiceGoesFirstAndNeedsNoDate`.
