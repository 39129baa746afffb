# Files without text

This describes the importer of 0.2.0. [Four exact rules](traces.md) have replaced its guesses.

A scan has no document, yet its id can have walls, and an emptied file's has holds too. They must follow it.

When such a file goes, whatever was made from it gets its restrictions. Its heirs are the files with its bytes, its pages or its name, and their heirs.
Every import adds to them and follows them, and one that comes after the file has gone is closed at once. `tree/heirs.go` has the rule.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How an import knows them | A register in pages beside the sources' histories, with a hash of each file's size and ends | The rows of `--folders`. They are optional, outlast their files, and can't show that one scan was renamed. Records without versions, which every reader of the version store would have to pass over |
| A file that no import has registered | In a folder that moves, it takes the restrictions of its name in the old one | |
| Folders | Such files pair two only if most files move, and are counted apart from the others | One count. A logo would pair unrelated folders, and a leftover picture would keep a folder from moving |
| Holds, expiry and retractions | The entry names the documents that the file was, and its first text is linked to them | Withdrawing to an id without text, which would hide the old text if that turned up elsewhere |
| When it has gone | When it is deleted or filed in another folder, or a scan or picture is overwritten | Any new bytes: each edit of a workbook would close its PDF. Any rename: so would that of their folder |
| How long its name tells after that | Until a document has taken it | For ever, which would close each later file of a scanner |
| A name, mark or page that 16 folders have | No heir outside its folder, or for a name outside the folder that makes its path rare, and those that a name or mark made earlier lapse (`tree/common.go`) | Two names as always enough, which made every claim's photos heirs of all others. Counting only when an heir comes, which ties the first 15 claims together |
| Its folder's walls | A walls-only parent | A plain one, which opened a feed's document of that id. Naming the folders in the copy, which misses a feed's or a person's filing of them |
| When it is saved | After the restrictions are carried, so an interrupted run repeats the move | |
| Equal bytes | A guess, which only closes | A certain rename. Logos and blank forms then gave unrelated files and folders the readers of others |
| A scan after OCR | Hashes of the decoded pixels of up to eight pages that show only pictures. Most pages of one of the two files must match | A hash for each picture, which a logo would match. One of the drawn page, which a stamp changes. A likeness of pictures: one deleted scan of a form might close every later one |
| A rename that keeps nothing else | The inode and time of birth of the file or folder, as a guess (`tree/identity.go`). Folders have entries for that | The inode alone, which the next new claim reuses. Times of birth on Windows shares, which a copy can set. The device's number, which a restart may change. Files with hard links, which a template may share |
| A key that may not copy restrictions | The entry keeps the move for a later import | Leaving the register unsaved, which loses the move if the file then gets text |

Nothing relates a file that gets other bytes, other pixels, another identity and another name at once, or the first three in another root after the old root's import. A folder of only
such files that is renamed before this release first imports it is not followed either.

## Leads that changed nothing

Each was tried on a running cluster.

- Text that is cut from a held, walled file and pasted into a new one a night later brings both the wall and the hold.
- With the shards paused, an old id and all of its host are retracted in one request. Naming only some chunks of the host isn't enough, going by the code:
  nothing tells that those have the part.
- A copy of a host that was made before the retraction goes on serving the part. So does any earlier copy of a retracted file, since it is a document of
  its own. A copy that is made afterwards is held back.
