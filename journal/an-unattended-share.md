# An unattended share

**The question.** Once people's walls follow sentences and names on a share, how many innocent files get one if nobody answers? [Plain imports](rates-of-questions.md) ended with a third and more.

**The method.** `BenchmarkAnUnattendedMonth` in `e2e/connect`, against Samba. It begins with 400 letters in 40 matters, each with readers of its own. A letter has the footer, three of 40 standard clauses and three sentences of its own, and a third have
one of four names. A tenth of the matters and of the letters are walled, and five letters are retracted. Each of 30 days has 20 new letters, saves by rename, moves and deletions, and one pass. That is harsher than a running connector, whose passes
put fewer changes together. The letters are generated, and each figure is one run.

| rules, each row with those above | seed | restrictions shed | innocent files | with a wall | served to nobody | questions |
| --- | --: | --: | --: | --: | --: | --: |
| release 0.4.0 | 1 | 6 | 506 | 0 | 215 | 46 |
| the four rules, as for any folder | 1 | 0 | 480 | 209 | 1 | 228 |
| a form links nothing | 1 | 0 | 479 | 13 | 0 | 10 |
| nor does a common name, after the pass that misses the file | 1 | 0 | 479 | 1 | 0 | 8 |
| | 3 | 0 | 493 | 33 | 0 | 11 |
| a renamed folder is no new one; a sentence is common under ten sets of rules, not three | 1 | 0 | 479 | 35 | 3 | 87 |
| | 3 | 0 | 493 | 56 | 9 | 119 |
| **or in three files with little else in common** | 1 | 0 | 479 | 1 | 0 | 8 |
| | 3 | 0 | 493 | 2 | 2 | 9 |

**Forms did the harm.** An import that sees a sentence leave a file links every file that gains it, open or not. With a footer that is each new letter, and those then wall the next. So in a share a form is stock without anybody's saying so.
A file that is all forms would then shed its wall, so one that vanishes still links a new file with most of its sentences.

**What is a form,** where every matter has other readers? No file's readers cover a new matter's, so the exact test finds nothing open, not even the footer.

- Three different sets of rules was the first guess. A model then put copies of one secret in three departments, and a retracted text was served.
- Ten sets closed that, and made rare clauses links again.
- What parts the two is that copies are alike. So three files do, if none has most of another's sentences; or 16 different texts, for form letters; or ten sets of rules. Only the last counts for a sentence that has been retracted.

That is a judgement, and not the exact test: a sentence that three unlike private files serve without a wall brings none to an open file. Release 0.4.0 took any one served file as enough.

**A wrong guess.** Old editions led the first count of questions, and looked like a fault of their own. They were forms too, and went with them.
