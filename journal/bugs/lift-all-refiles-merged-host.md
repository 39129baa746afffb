# `lift --all` put a merge's host back in its open folder

- **Found by** a follow-up of known gaps, which a model ran.
- **It showed** when a feed merged closed advice into a leaflet that it had filed in an open folder. `picket lift --all` gave the advice to that folder's readers.
- **Cause.** The feed's row that a guess displaces is listed as pinned, and `--all` left only the guess itself.
- **Fix.** It leaves every change to a parent or grant that has a guess, whichever source asks.
- **Test.** `TestPermissionLoadsAndLifting`, through the command.
- **Cost.** Those rows must be named. A load's report still suggests `--all`, which then says what it left.
