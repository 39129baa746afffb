# Old editions

This describes the importer of 0.2.0. [Four exact rules](traces.md) have replaced its guesses.

**Rule.** Text that has gone from one file to another lives there. An id that gains it from an old edition of the first file gets no reader
that the text's home lacks. It doesn't matter whether the id is new, vacant or in use, nor whether this import or an earlier one saw the text go.
`tree/departures.go` finds such text, and `tree/editions.go` the editions.

An edition is old if it is dated before the text left. In the import that sees the text leave, that means no later than a file that its root has
loaded, or else a plain copy in another folder that is dated before the edit (`predatesCut`).

**A new field.** A move and a deletion beside a copy left the same records. So did a redaction and the rewording of a template.
`Transfer.outright` says that no import saw the text in both files. A transfer of an earlier release counts as a copy.

`History.Since` is the time of a root's first import. No import could have seen an earlier edition, so its unseen sentences prove nothing.

**Not chosen.**
- No dates at all. Every new draft that quotes the text would be closed, and every copy of last year's edition.
- Closing an edition with no sentence of its own whatever its date, since `cp` and `git checkout` give today's.
  That was tried. It hid copies of served files, and an author's backups.
- Closing one of two editions that come on the day of an edit. Nothing tells which is the text's home.

**Left.** An old edition under a new name that bears today's date is served.
If the closed full copy and the old edition each have lines of their own, and an import saw that copy before the cut, they pass for two forms.
A moved file under another name is known only if it is unchanged, and within the folder that it left.
A stale file at the very id that lost the text still goes by `regains`, which needs no likeness.

**Tests.** The twin in `editions_twin_test.go` knows only which files have the secret. `TestHonestNightsWithOldTextCloseNothing` is the other side.
