# Numbers and addresses took a wrong meaning from what stood beside them

- **Found by** an independent check of search, which a model ran.
- **It showed** as `750` finding "S&P 250,750" and "Total pages: 250,750", as `4.1` finding "Clause 4.10 $ (500)", and as `ana@larkmoor.example` missing `ana@larkmoor.example.001.pst` and `ana@larkmoor.example-1.pst`.
- **Cause.** Any last "p" or "pages" announced a list. A loss in brackets was no number, so it left its sign to the clause. A number or a hyphen after a domain always continued it.
- **Fix.** The end of a name or of a count's label announces no list. A sum may have a minus or brackets, and a row of sums that ends in a number has its signs in front. Since no top-level domain is a number or has a hyphen, those belong to the file's name if an extension follows.
- **Test.** `TestACountOrANamesLastLetterAnnouncesNoList`, `TestAClauseTakesNoSignFromALossOrARowOfSums` and `TestAnAddressIsFoundInANumberedFilesName`. `TestAnIdentifierOfAnyLengthIsFoundInANameOrALink` took `…example-2.pdf` for another address, and now has `…example-2.org.pdf`.
- **Cost.** "See pages: 101,102" is only an amount, as in 0.1.2. A bare "Pages: 250,750" is still read both ways.
