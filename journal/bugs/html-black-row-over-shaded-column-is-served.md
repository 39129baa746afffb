# A black row over a shaded column was served

- **Found by** an independent check of the readers' fixes, which a model ran.
- **It showed** as a served name, also under a colourless shadow whose width is a variable.
- **Cause.** The row's ground was rebuilt from `background-color` alone, and any variable was taken for a colour.
- **Fix.** The row and its group are painted again in full. A shadow has the text's colour if its variables all resolve to lengths.
- **Test.** `TestHTMLKnowsABlackRowOverAColumnAndAShadowOfVariableWidth`.
- **Cost.** None known.
