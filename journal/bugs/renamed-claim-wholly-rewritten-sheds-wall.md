# A claim that is renamed and wholly rewritten sheds its wall

Open. Work on [a renamed claim's note](renamed-claim-with-rewritten-note-sheds-wall.md), which a model did, found it. It takes a folder that gets an
unrelated name while all of its files, whose names 16 folders share, are rewritten. On disk that is one claim deleted and another made.
0.1.2 kept the wall, and so [walled new claims](deleted-typed-form-walls-new-claim.md) on honest nights. Only one of the two can hold.
