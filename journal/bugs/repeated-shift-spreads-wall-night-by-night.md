# A repeated shift spreads walls night by night

Open.

- **Found by** a follow-up of known gaps, which a model ran. See [second shifts](second-shift-with-new-figures-sheds-wall.md).
- **It showed** when a feed went on naming one shift, while all its records got new figures. After a week, three walls hid 16 of the 19 other records.
- **Cause.** If both ids lose their own sentences, the move is made again, unless the sketches show that something such as a name stays at its id.
- **Why it stays.** No fix has been tried since the script was written. Taking such nights for repeats shed walls.
