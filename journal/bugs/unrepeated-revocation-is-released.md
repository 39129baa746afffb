# Nothing checked that restrictions were repeated at new places

- **Found by** the manual's own admission.
- **It showed** as text that was served to a walled or revoked reader once a `check` line had been deleted.
- **Cause.** The list only named what had moved. Later it copied walls, levels and `requires`. A revocation, an end or `inherit false`
  closes only one route, so a copy of it says nothing of who reads at the new place.
- **Fix.** The list pairs each such exclusion with what has moved from under it, or along with it, in a line of the kind `keep-out`.
  The permission store judges that as it judges a move, against the place where the text lay in the old cluster, and notes the origin for later moves.
  A folder that the old cluster put inside another passes that one's restrictions on too, however old they are.
- **Not chosen.** Having the store judge each whole move again would bring back walls that a person has lifted since. A wall against each revoked
  viewer would shut out a whole group, some of whom read by another grant.
- **Test.** `TestALateCatchUpRepeatsDenialsForWhatHasLeftTheirPlaces`, `TestALateCatchUpKeepsOutWhomAnEarlierOneWouldHave`,
  `TestALateCatchUpKeepsARevokedViewerFromAFileThatWasMovedAway`.
- **Left** to the operator, under the hold: a restriction here of text that moved there, a group that the old cluster nested in one that
  was walled already, and all moves if this cluster's history is gone.
