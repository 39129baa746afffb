# middle-group-name-escapes-wall

- **Found by** an independent check, which a model ran.
- **How it showed.** After two renames, a member under the name in between escaped a wall on the present name.
- **Cause.** Only the first name was nested in later ones.
- **Fix.** Each name is nested in the next for its walls. [The upgrade](upgrade-leaves-spellings-unlinked.md) does that for those that 0.1.2 stored.
- **Test.** `TestAClosingUnderAnyNameOfAGroupReachesAllItsMembers`.
- **Cost.** One membership for each rename after the first.
