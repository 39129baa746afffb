# A retracted clause that was cut beside an edit was served elsewhere

Found by a model, with the script of this name, while testing the links between files.

If a file lost a retracted chunk and gained any sentence, the chunk counted as reworded, and was not known when it turned up in another
file. The text is erased, so nothing tells a rewording from a cut. The cut is now always recorded. Following every such cut was
tried, and held back a row in an unrelated file after one of its cells had changed. So it is not followed while the file holds back as
many new sentences as it has lost retracted ones. A clause that is cut while another held chunk grows can still be missed so.

Test: `TestAClauseBringsItsRestrictionsWhateverItsNumberFolderAndNight`. Cost: after a correction, a new file with the old sentence has it
held back and takes the corrected file's walls and expiry. The import lists that.
