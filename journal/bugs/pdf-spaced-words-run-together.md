# A PDF's spaced words run together

Open.

- **Found by** a follow-up of known gaps, which a model ran. See [spaced letters](pdf-spaced-letters.md).
- **It showed** when "THE RAPID" had gaps of 0.3 em between letters and up to 0.45 between words. It was served as "THERAPID". At 0.5 nothing is joined.
- **Cause.** `isSpacedWord` takes gaps for even if they differ by up to about a third of the letters' height.
- **Why it stays.** No fix has been tried since the script was written.
