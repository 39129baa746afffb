# The console said more, or less, than had happened

Found by independent checks of the console, run by models.

| how it showed | cause | fix |
| --- | --- | --- |
| "Granted", for a grant whose end had passed. **Grant back** didn't name an end that stayed, and the form's **Grant** dropped one silently | A write's answer had no word of the end | With `check_effect` the answer has the end that stands afterwards. The log and the dialog show it, and so does `picket grant` |
| A view that was opened just after a purge showed the purged text for up to a minute | Only a timer and the browser's tab asked again, and the old answer stayed meanwhile | Whatever comes back into view is taken down first, and then asked for |
| A preview promised gains that the same key's write didn't make | Every preview ran with `lift` | It runs with the caller's rights. A key that can't write at all is shown the most that any key could open |
| No warning for a misspelt folder in a preview | Names were checked only for an empty answer, and such a move has losses | A preview always checks them |
| **Release all** opened rows past the twentieth | The page cut the list, and not the answer | The button appears once all rows are shown |

**Tests.** `TestTheConsoleShowsAnEndAndGrantsItBack`, `TestHoldsArePlacedAndReadInTheConsole`, `TestAnAuditKeyPreviewsAChangeInTheConsole` and the console's test in `e2e/review_test.go`.
