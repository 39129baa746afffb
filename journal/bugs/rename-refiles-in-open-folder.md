# rename-refiles-in-open-folder

- **Found by** the check of imports, which a model ran.
- **How it showed.** A file that a feed had put in a closed folder was renamed, and two nights later lay in the open share.
- **Cause.** The parent was carried as the feed's, whose next sync withdrew it.
- **Fix.** It is carried as a person's, with a note of the feed. The feed takes it back by naming the new id, and ends its grants by dropping the old id's row.
- **Test.** `TestARenamedFileLiesWhereItWouldHaveOrNowhere`.
- **Cost.** One key for each such file.
