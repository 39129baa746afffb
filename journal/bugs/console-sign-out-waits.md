# Signing out left results on the screen

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** at a paused gateway, for a minute and more.
- **Cause.** The screen was cleared only by a reload, which waits for the gateway.
- **Fix.** The page is emptied before the reload.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "signing out at a paused gateway".
- **Cost.** None.
