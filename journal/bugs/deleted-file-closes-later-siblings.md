# Deleting a report closed later ones with the same notice

Found by a model, with the script of this name, while testing the links between files.

Each later report was recorded as a copy of the first one's notice, and copies never counted as unrelated. So all took its wall when it
was deleted. They count now. The rule, test and cost are in [cleared-inbox-closes-new-letters](cleared-inbox-closes-new-letters.md).
