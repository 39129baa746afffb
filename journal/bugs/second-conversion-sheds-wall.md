# A second conversion shed its wall

- **Found by** a follow-up of known gaps, which a model ran.
- **It showed** when a walled scan with a common name was converted elsewhere in its claim, and then in place. Only the latter got the wall.
- **Cause.** A conversion in place [spared all namesakes](new-report-takes-wall-of-scan-in-its-claim.md).
- **Fix.** It shows what the scan says, so a namesake that shares about a quarter of their pairs of words isn't spared.
- **Test.** `TestASecondConversionIsKnownByTheWordsOfTheFirst`.
- **Cost.** A namesake in the claim that is written on the same form is closed and listed.
