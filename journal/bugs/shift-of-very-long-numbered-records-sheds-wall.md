# shift-of-very-long-numbered-records-sheds-wall

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A wall can stay behind at a second shift with new figures, if records differ only in numbers, and are few, have 300 words or more, or have numbers under four digits.
- **Cause.** `shiftsByNumbers` needs four sketches nearby that sample a long number.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
