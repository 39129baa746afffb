# An audit answer was dated by the browser

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** with the browser's clock three hours fast.
- **Cause.** The page took `Date.now()`.
- **Fix.** It shows the snapshot's time, and none for an answer that has no snapshot.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "a browser with a wrong clock".
- **Cost.** One more call for each answer.
