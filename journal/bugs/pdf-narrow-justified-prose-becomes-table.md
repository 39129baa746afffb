# A PDF's narrow justified prose becomes a table

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** as `occurring | during`, in a column of 26 letters. Set ragged, it is read rightly.
- **Cause.** In a justified line of two or three words, a space is as wide as a gap between cells.
- **Open.** No fix was tried in that follow-up. The script `pdf-narrow-justified-prose-becomes-table` shows it.
