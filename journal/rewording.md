# Reading workbooks, slides and mail better, and bringing nothing back

**The problem.** Retracted text is known by its wording. A row that was retracted as "Hail | 0.0M" is new text once it is read as "Hail | 25.0k", and a message that was
retracted as garbled Cyrillic is new once it is legible. Twenty-three misreadings of these formats were mended at once, and attachments had no earlier reading at all.

| option | what came of it |
| --- | --- |
| Cite each paragraph's source, as the readers of PDF and Word do | Three more readers to thread citations through, and a fourth for attachments at any depth |
| Always read twice | It doubles the cost of every such file, though few differ |
| **Read again only if a mended case was met, and align the lines** | Chosen. Each mended case asks `extract.Reading` which way to go, and that notes that it was asked |

Lines that both readings have once are anchors. Between two anchors, lines are paired if they are as many, as rows are. Otherwise any may have become any, so one retracted row holds back that whole stretch, which the import lists.

Of 34 sample files of the libraries and of our tests, the second reading gave release 0.4.0's text in all. Today's differs in one row, which has formulas without results.

**Conditional formats aren't worked out.** That would take a formula engine. A cell that a rule may hide is a gap with a warning, even where the rule is false.

**Mail keeps its library,** for headers and parts. Only its two strict decoders were replaced, by 60 lines. Another library would have reworded files in ways that nobody could list.
