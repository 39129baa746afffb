# A rename above a file lifted the wall that it had kept

- **Found by** an independent check of loads and keys, run by a model.
- **It showed** when a file's folder was moved into a team's, and that was later renamed. The wall against its revoked viewer went, and the night's sync let her in.
- **Cause.** The file's origin was its own folder, which had come along. So each later rename of that folder passed for a return, to a place with no viewers yet.
- **Fix.** A file that comes along with its folder is back only once the folders above are those that it left.
- **Test.** `TestARenameAboveAFileLiftsNoWallThatItKept`.
