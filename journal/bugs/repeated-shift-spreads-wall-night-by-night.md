# A repeated shift spread walls night by night

- **Found by** a follow-up of known gaps, which a model ran. See [second shifts](second-shift-with-new-figures-sheds-wall.md).
- **It showed** when a feed went on naming one shift, while all its records got new figures. After a week, three walls hid 16 of the 19 other records.
  A record that was retracted and reinstated took its neighbour's wall too.
- **Cause.** An old id that lost its sentences counted as replaced, and the likeness of sketches then made about half of the moves a chain.
  The first guess, that they passed for second shifts, explained 1 in 168.
- **Fix.** `succession.Stays`. A record has a digest of its words without digits. If two parted ids both keep theirs, and no other record has them, nothing has moved.
  Otherwise traces must stay at two neighbouring ids: with one, 2 in 1,100 true shifts were missed. The same digest shows a true shift, even across requests.
- **Test.** `TestARepeatedShiftMovesNothingAndALaterOneMovesAll`, `TestAReinstatedRecordTakesNoWallByARepeatedShift`, `TestOnlyARecordThatStaysSeemsTo`.
- **Cost.** `prose_digest`, 8 bytes in each record, which outlast a retraction and which a key that may import can read.
- **Left.** Where records differ only in numbers, or their words change too, about 1 repeat in 100 still passes for a shift.
