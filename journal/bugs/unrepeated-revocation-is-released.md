# Nothing checked that restrictions were repeated at new places

- **Found by** the manual's own admission.
- **It showed** as walled text that was served once a `check` line had been deleted.
- **Cause.** The list only named what had moved.
- **Fix.** It repeats walls, levels and `requires` of the former folders, groups and ids itself.
- **Test.** `TestALateCatchUpRepeatsDenialsForWhatHasLeftTheirPlaces`.
- **Left.** Revocations, ends and `inherit false` close only one route, so a copy of them says nothing of who reads at the new place. They still rest on the operator, as does a restriction here of text that moved there.
