# A repeated shift spreads a retraction night by night

Open.

- **Found by** a check of shifted ids, which a model ran.
- **It showed** while a feed repeated an old `moved_from` and updated its figures. In a week, 16 of 19 innocent records were held back, and listed.
- **Cause,** from the code. A retracted giver can't be read, so `succession/again.go` takes the move for a new one. Its taker is the next night's retracted giver.
- **Not tried.** Passing nothing on where the taker keeps a sentence that only it had.
