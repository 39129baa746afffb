# A retracted clause was served from a file that was damaged on the night of its move

Found by a model, with the script of this name.

The damaged file was passed over, so the clause arrived a night after it had left a file that also gained text. The cause, fix, test and
cost are those of [retracted-clause-cut-beside-an-edit-is-served](retracted-clause-cut-beside-an-edit-is-served.md).
