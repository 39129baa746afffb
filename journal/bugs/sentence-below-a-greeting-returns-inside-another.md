# sentence-below-a-greeting-returns-inside-another

**Found by** a model.

**How it showed.** A sentence that was retracted below "Hi Ben," was served after "Ana told me that".

**Cause.** After a greeting its start was only a guess, and such a part counted within another sentence only from 80 letters on.

**Fix.** A guessed part also counts from 40 letters on if it ends with a stop, and its first word may begin a sentence. A clause counts where it stands alone.

**Test.** `TestRetractedTextIsKnownWithoutItsSurroundingsAndItsLinks`.
