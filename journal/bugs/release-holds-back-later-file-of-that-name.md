# `release` holds back a later file of a retracted file's name

Open. The seeded test of lost retractions, which a model ran, found it. If a rename and a retraction are both lost, `release` retracts the old name's record,
since only that knows the text. An innocent file that has taken the name is listed, and needs `--reinstate`. Moving the record's sketch to the new id would mend it, and was not tried.
