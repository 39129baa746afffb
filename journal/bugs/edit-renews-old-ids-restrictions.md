# An edit renewed an old id's restrictions

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** when a person had lifted what came from an old id, and the feed changed the new one's title.
- **Cause.** A stored link spared only an unchanged document.
- **Fix.** It also spares an edit, unless the old id has been put, retracted or expired since. Then all is taken again.
- **Test.** `TestAnEditTakesFromAnOldIDOnlyWhatIsNew`.
- **Cost.** None.
