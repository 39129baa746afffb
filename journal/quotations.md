# Every new text is compared with all retracted text

**The problem.** A later version of a document is searched leniently for its retracted text. Another file was searched only after an import had linked the two by
one exact trace. Replies break that in many ways: they wrap lines anew, prefix them, spell links out, and answer between them. Six bugs were of this kind, and each could
have been mended by one more way of cutting sentences, until the next mail program.

**The rule.** The import fetches the marks of all files, builds one index of them, and searches each new text with the same finder that later versions get
(`fingerprint/index.go`, `tree/quotations.go`). A match is a *quotation*: the file gets those few marks, as a question, and the passage gets a chunk of its own.

## Options

| option | what came of it |
| --- | --- |
| Look up every run of words among the traces | Erased text has 32 bits a trace. By estimate, 30,000 runs a file against 500,000 traces match 3 times by chance. Marks have 72 bits |
| An index in each gateway | Every gateway would hold every root's marks, and keep them current, for what only an import needs |
| Treat a match as a copy (`text_from`) | It passes all of the giver's marks, its doubts, its holds and its expiry, and holds back whole chunks. A short message shares its chunk with its footer. It stays as the way before an upgrade is finalized |
| Blank the passage in the importer | The stored text would no longer be the file's, by which renames are known, and nothing would list it |
| **Only the matched marks, and a chunk for the passage** | Chosen. It needs a field in puts, and a flag on marks so that a file which only quotes never passes for their owner |

## Wrong guesses

- **That only declared stock need be spared.** With that rule, one retracted letter left the next customer's letter blank but for its figures, and five tests of form letters failed.
  So a *form* is spared: a sentence that three files serve to all of the new file's readers. Holding it back hides nothing from anybody. It would also bury a real quotation among thousands of
  footers, in one question that somebody then releases whole. Two copies are not a form, nor is anything in a reply to the retracted message, so a thread's secret stays held back however many earlier replies have it.
  Nor is a form spared while its file is missing: the twin found that promise 9 asks for that.
- **That 40 letters are never chance.** Retracted text is also marked in guessed parts, such as what follows a double space. "Without the prior written consent of the other party" held back a
  sentence in 55 of 161 contracts. A guessed part now counts only where it stands alone, reads as a sentence, or has 80 letters.
- **That the footnotes' search would scale.** Marks open with a hash of 24 bits, so among millions of them one place in seven opens as some mark does, and each is tried without every choice of its small numbers.
  The index starts only at words, and tries that only among five numbers or fewer. This is from reading, and wasn't measured.

## False matches

Two thirds of each public set were imported, a tenth of the whole was retracted, and the rest was imported. The figures are new files with anything held back, and their chunks.

| set | new files | release 0.4.0 | with all guessed parts | now |
| --- | --: | --: | --: | --: |
| Contracts' clauses (CUAD) | 161 | 5, 16 | 55, 74 | 10, 22 |
| Abstracts (Cranfield) | 466 | 2, 2 | 4, 4 | 4, 4 |
| GitHub's policies | 20 | 1, 10 | 2, 11 | 2, 11 |

Each further passage repeats 40 letters or more of the retracted text, word for word. Those that end a contract's sentence with "accordance with the provisions of this Agreement" are chance. With 20 of 40 messages retracted, new ones with the same footer lose nothing.
If the retracted ones are deleted too, or fewer than three others serve the footer, new ones lose the footer alone, under one question, until it is declared stock.

## Cost

100,000 messages of ten sentences and one footer, of which 10,000 are retracted. The importer and a cluster of one node a role shared three cores with other work. Each figure is one run, and the release's importer used the same cluster.

| import | release 0.4.0 | now |
| --- | --: | --: |
| nothing new | 11 s | 13 to 17 s, in several runs |
| 100 new | 17 s | 14 s |
| 1,000 new | 99 s | 14 s |
| 10,000 new | not run | 27 s |
| 1,000 new, as the 10,000 are deleted | not run | 14 s |
| 1,000 more, a night later | not run | 18 s |

The release's time went into passes over all holders of the footer, for each new file. Those now cover only the holders that gave it to another, or whose files have changed.
Marks are fetched anew by each import that has new text, and aren't cached. A file that holds a passage back is read and sent every night, as any with retracted text is.

## What stays outside

- A file that had the text before it was retracted keeps it, through edits and renames. So does a reply that release 0.4.0 loaded.
- The subject of a message that release 0.4.0 retracted whole is known only if the message's file is still there at the first import after the upgrade.
- An exact copy is linked as before, and loses whole chunks.
