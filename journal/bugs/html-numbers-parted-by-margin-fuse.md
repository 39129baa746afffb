# Numbers that a margin parts fused

- **Found by** an independent check of file readers and search, which a model ran.
- **It showed** as "4.130 days" for clause 4.1 and 30 days.
- **Cause.** Side margins, padding and relative shifts didn't part text.
- **Fix.** Room of 4 pixels or a relative shift of 2 parts digits, and room of 8 parts words. A thin space before three digits marks thousands.
- **Test.** `TestHTMLPartsWhatAMarginParts`.
- **Cost.** A number whose digits each have a padded box is served in pieces.
