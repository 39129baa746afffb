# What the rules of traces make of earlier releases' guesses

**The problem.** The four rules ask about whatever isn't certain, and look sentences up by 64 bits. Earlier releases guessed and asked nobody, kept 32 bits, and before
0.2.0 kept only 24 sentences of a deleted file. Nothing that they closed may open in silence, and three scripts showed their data hiding or leaking a file.

**How it is checked.** `e2e/testdata/imports/0.2.0.tar.gz` is a cluster in which 0.2.0 imported renamed, split, deleted, held and retracted files, a scan and a feed's
move. It was saved before the new rules were written. `TestImportsOfEveryRelease` opens it. No record is rewritten, and there is no step to wait for.

| what is there | what it means now |
| --- | --- |
| A wall or a withheld parent that `picket lift` listed as a guess | A question, read from its pin |
| A cut of 32 bits | It matches on the low half, and only closes |
| A deleted restricted file | It is missing, under rule 3 |
| A guessed link between two documents | It stays, and becomes a question when a retraction or an expiry first passes over it |
| A deleted restricted file with only a sample | A holder that can't be checked |

## Guessed links

- **Asking about all at the upgrade** needs a step that scans every link, again after each restore and catch-up, and a race with the first retraction. Most links never carry anything.
- **Asking when a link is first used** is 25 lines, and has no state of its own. It must tell an old guess from a new link without a question, which is a file with the same inode and other text.
  Only new records have an identity, so that decides. We chose this.
- **A wrong guess of ours** was that one release would always do. If the file really has the retracted one's sentences, the import after the release finds them, and asks again with
  those as evidence. Letting the first release cover any sentence would also cover retracted text that is pasted later, so we left the second question.

## Deleted files with only a sample

The design said to ask about those files at the upgrade. A question that holds nothing would leave the leak: 7 of 10 pasted paragraphs were served in the script. Only closing
all new text can close those, as [the bug's file](bugs/upgrade-forgets-deleted-files-sentences.md) had found, and that was unthinkable while a guess was permanent. Now one answer undoes it.
So a file that gains a sentence which nobody has had, and which the sample can't rule out, gets the deleted file's restrictions provisionally.

**The cost.** A cluster that saw long restricted files deleted under 0.1 holds the first night's changed files, and has one question to answer for each such file. With over 16 of them,
the changed files wait unloaded until then. Files on hold need no question, since their text is read instead.
