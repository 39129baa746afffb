# A named claim that moved one place shed its wall

- **Found by** an independent check of [repeated shifts](repeated-shift-spreads-wall-night-by-night.md), which a model ran.
- **It shows** in 3 of 8 feeds, when a walled claim moves one place with a new reserve, and each id keeps a sentence about its clerk.
- **Cause.** `MayShiftAgain` wants both ids to lose most of their own sentences. Here each loses half.
- **Tried.** Taking two traces along a move for a shift, if both ids lose any sentence. That mended all 8 feeds.
  But 120 feeds in which no record moved then walled 97 innocent records, against 92: a name or figure may pass to a neighbour.
  Three traces walled no more, and left 2 of the 8 open.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
