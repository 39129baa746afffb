# revoked-folder-emptied-into-new-one-opens

- **Found by** a check of the fix for import-before-sync-sheds-folders-revocation, which a model ran.
- **It showed** when `payroll/` was taken out of `hr/`, and all of its files moved to a new `archive/`, which the feed gave to all staff.
- **Cause.** That passed for a rename, and a renamed folder's own viewers were never walled.
- **Fix.** They are if the name's last part has changed, the folder never had them itself, and they take in a viewer of its revoked parent.
- **Test.** `TestARevokedFolderThatIsEmptiedIntoAnOpenOneStaysClosed`.
- **Cost.** If a feed means to open such a renamed folder to those viewers, its files need a lift.
