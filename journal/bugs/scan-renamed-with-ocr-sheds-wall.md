# A scan that was renamed and run through OCR shed its wall

- **Found by** an independent check of moves between files, which a model ran.
- **It showed** when both happened between two imports. The new file was served to the walled user.
- **Cause.** A scan was known by its bytes and its name, and both had changed.
- **Fix.** The register also keeps hashes of the pixels of its pages. A changed PDF that has most of them, or little else, is a guessed move. A page with typed text is no scan, and one hash covers all pictures of a page, so a logo or a letterhead links nothing.
- **Test.** `TestAScanIsKnownByItsPagesAndNotByALogo`. Its files are made by hand; the output of a real OCR program was not tried.
- **Cost.** Each changed PDF is opened once more. Decoding a scanned page took 0.1 to 0.2 s on a busy machine.
- **Open.** An OCR that straightens or lossily recompresses the pages changes their pixels. Nor is a TIFF or JPEG file known in a PDF of another name.
