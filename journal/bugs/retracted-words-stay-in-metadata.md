# Retracted words stayed in metadata

A model that wrote none of the code found it, in testing the fixes to fingerprints. A retracted chunk's heading, first words or short cell was returned as a value, and the chunk itself as a key.

Marks were looked for in values, but never values in the retracted text, and keys were not read. Now a value of three words or more is
withheld and erased if a retracted chunk has it, and neither the id nor a served chunk does. Test: `TestExcerptsOfARetractedChunkLeaveMetadata`.

Judging values as titles are was not built, since any one word of the chunk, such as a category, would go. It costs a search of the document
at each retraction, and a long name that only the retracted chunk had goes too.

An excerpt stays withheld in later versions, until a served chunk has it. Test: `TestAnExcerptStaysWithheldAfterItsChunkHasGone`.

Erasing keys [took innocent fields](retraction-erases-field-by-its-name.md) and [broke old seals](upgrade-erasure-breaks-seal.md), and was undone. Now a key
that is as long as a sentence, and has marked text, is withheld with its value, and stays on disk. Test: `TestAKeyThatIsRetractedTextIsWithheldButNotErased`.
Keys of a version that was checked before the upgrade are served until its next version.
