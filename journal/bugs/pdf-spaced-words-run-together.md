# A PDF's spaced words run together

Open.

- **Found by** a follow-up of known gaps, which a model ran. See [spaced letters](pdf-spaced-letters.md).
- **It showed** when "THE RAPID" had gaps of 0.3 em between letters and up to 0.45 between words. It was served as "THERAPID". At 0.5 nothing is joined.
- **Cause.** `isSpacedWord` takes gaps for even if they differ by up to about a third of the letters' height.
- **Tried.** Less tolerance, on 20 pairs of words in Helvetica of 11 points. At 3 pixels all 20 ran together, and at 2, seven did, though the script passed.
  At 1, "EXCLUDED" was no longer joined. The gaps are measured between the letters' ink, and the letters' own margins differ by more than the wider gap does.
