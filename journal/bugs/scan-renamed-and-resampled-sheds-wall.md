# A scan that is renamed and resampled sheds its wall

- **Found by** an independent check of moves between files, which a model ran.
- **It showed** when a rename and an OCR that changes pixels fell between the same two imports.
- **Cause.** The file keeps neither its name, its bytes nor its pixels.
- **Fix.** A file without text is also known by its [identity on disk](renamed-claim-wholly-rewritten-sheds-wall.md), which an OCR that overwrites it keeps.
- **Test.** `TestAScanIsKnownByItsIdentityOnDisk`.
- **Not mended** if the OCR writes a new file, or the disk gives no identity. The import then sees one scan go, and a PDF of another name come with nearly the same picture. It sees just that when one person's form is deleted as another's arrives, and two filled copies of a form can differ less than a page and its straightened self. The script's two pictures differ in one bit. Those of the case "another" in `TestAScanIsKnownByItsPagesAndNotByALogo`, which must stay open, differ in two. Only the words in the old picture would tell, and Picket reads no pictures. No measure of likeness was built or tried on real scans.
- **Script.** `scan-resampled-into-new-file-sheds-wall` shows what is left.
