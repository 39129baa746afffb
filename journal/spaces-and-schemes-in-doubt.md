# Spaced letters, justified lines and dark pages

Four scripts showed a reader that was sure of the wrong thing. Where the file has the answer it is now read, and elsewhere the sentence is left out with a warning.

**"THE RAPID" was served as "THERAPID".** Gaps were measured between the letters' ink, whose margins differ by more than a word's gap did. Less tolerance had been
tried: at 2 pixels 7 of 20 pairs still ran together, and at 1 "EXCLUDED" was no longer joined. PDFium also gives the room that each letter takes, and gaps
between those are equal within a word. If they aren't, the letters may be two words or a kerned one, and their sentence is left out.

**"N O T" was served letter by letter.** It is drawn as three labels are, and I found that it was also taken for labels because its letters are in alphabetical order.
Now only a run of the alphabet is. Three letters are joined if both signs of a word agree: gaps without a space character on a page that has them, and a much
wider gap after. With one sign, the sentence is left out. Two letters stay as they are drawn.

**Narrow justified prose became a table.** Lines that keep the same two margins, and have no gutter down through them, are running text. My first
rule wanted one line with narrow spaces among them, which a column of 21 letters lacks. Leaving such lines out was not needed: a row and a line have their words in the same order.

**A meta tag named the dark scheme, and black on black was served.** The reader had two flags for dark pages, and gave up on mixed colours in them. Now a scheme only sets
the default ink and ground, and the usual comparison doubts the rest. That also catches black text on a dark page's default ground. Dark text in an element that names the dark scheme on a light page is left out, though it shows.

On 30 manuals from Debian's packages, with 159,000 words, no sentence was newly left out. One justified paragraph was mended, and two lines of an index lost their bars.
The readings of earlier releases are unchanged, so what they retracted stays retracted.
