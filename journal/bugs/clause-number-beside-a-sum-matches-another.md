# A clause's number took the sign of the sum beside it

- **Found by** a check of the fixes to search, which a model ran.
- **It showed** as `4.1` finding "Clause 4.10 € 500".
- **Cause.** A currency sign made a sum of the numbers on both its sides.
- **Fix.** A sign between two numbers counts only for one that it touches.
- **Test.** `TestASignBetweenTwoNumbersGoesWithTheOneThatItTouches`.
- **Cost.** `12.5` misses "3 € 12.50", as in 0.1.2.
