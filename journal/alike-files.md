# Alike files

This describes the importer of 0.2.0. [Four exact rules](traces.md) have replaced its guesses.

Sentence by sentence, what drafts or form letters share was boilerplate if they came in one import, and each one's own if they came on separate nights.
The first leaked, and the second closed every new customer's letter. So among alike files, whole ones are compared (`tree/alike.go`).
The rule: a file comes from the one whose particulars it keeps. If it keeps nobody's, it is the next draft or another letter, by how much differs, and by its name and folder.

| not chosen | why |
| --- | --- |
| Counting alike files only from 16 | One retracted letter of a dozen would close each new one |
| Passing on the walls that all the alike files have | The importer would have to read all permissions |

The twin has 1 to 40 files. These are 1,200 of its histories, which also guided the rule; the suite runs 160.

| | before | after |
| --- | --: | --: |
| a restricted file is served | 144 | 0 |
| another customer's letter is closed | 317 | 1 |

Honest nights on the sample contracts and policies closed as many files as before.

## Another letter needs evidence

The first rule took a file for another letter if enough figures differed. A draft's figures differ too, so drafts shed their walls.
Now it takes another party's name, or a distant place in a series (`tree/alike_parties.go`). The old text may be gone, so its party is read from its path.
Without such evidence no link is taken back, and a file that comes as an alike one goes gets that one's restrictions.
Any other word in the path was tried as evidence, and leaked for `clark/msa` moved to `legal/msa`. So the text must bear the name out.

## One goes and one comes

The oldest draft that takes the newest date looks just like the oldest report making way for the newest. Picket can't tell, so it closes (`takesPlace`),
unless a reference or the text shows another party, three or more such files come, or three of more than 16 go.
In 700 seeded histories this closed 12 more of 490 true descendants, and 2 more of 210 other letters.

## What is left

- Two letters don't show what is the form's, so each passes for a copy of the other.
- Fewer than 16 letters in one folder that differ in only two sentences pass for drafts.
- A draft whose particulars all change passes for another letter if its path looks like one's, and it is a copy, comes a night after the old one went,
  or comes with two more. So may a renamed one in which over a third of the sentences change.
- A new letter that differs only in figures takes the restrictions of one that is deleted, unless a reference tells them apart, or several go or come at once.
- The words for a file's stage (`draft`, `signed`) and the months are English. Others pass for names.
- A date that only a deleted letter and a new one have is a sentence that has moved.
- Of two identical files, one is edited and moved to a folder that is imported later. That may look like a move to its twin, and a copy.
