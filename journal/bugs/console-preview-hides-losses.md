# A grant's preview hid its losses

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** as "0 users would gain 0 documents" for a membership that brings a wall.
- **Cause.** The page read only the gains of a grant, and only the losses of a removal.
- **Fix.** It shows whichever there are.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "a membership that brings a wall".
- **Cost.** None.
