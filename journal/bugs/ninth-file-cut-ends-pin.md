# ninth-file-cut-ends-pin

- **Found by** the check of imports, which a model ran.
- **How it showed.** A cut in a sync's ninth file ended a pin.
- **Cause.** Only eight ends were kept, and 32 lost ones.
- **Fix.** Ends are kept up to 96 KiB. While one is missing for want of room, every sync is in doubt.
- **Test.** `TestNoCutOfAnyFileEndsAPin`.
- **Cost.** A sync of over about 400 files ends pins only with `--complete`.
