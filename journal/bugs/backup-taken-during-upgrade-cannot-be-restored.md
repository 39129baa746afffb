# A backup taken during an upgrade was refused

- **Found by** an independent check of the fence's fixes, run by a model.
- **It showed** as a sound backup of 0.3.0's that was called damaged.
- **Cause.** 0.3.0 copies the record that the fence's fix added, which belongs in no backup.
- **Fix.** That record is let through.
- **Test.** Only that check's script.
