# Repair chose a spare whose disk was read-only

- **Found by** a model that read the code, and confirmed with a read-only mount over a running spare's directory.
- **It showed** as a spare that was used up by a place which it couldn't fill, until a second repair.
- **Cause.** The spare probed its disk for hangs, and dropped the probe's errors.
- **Fix.** `EROFS` and `EIO` make it unfit, and `status` warns. Other errors don't, since only a directory's owner may set its times.
- **Test.** `TestADiskThatRefusesWritesIsUnfitForAPlace`.
