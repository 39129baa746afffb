# A file that was converted beside its original lost its wall

- **Found by** an independent check of the register of files without text, which a model ran.
- **It showed** when the original was deleted on a later night, and its successor stayed open.
- **Cause.** A successor was sought only among the files that were new in the import that found the original gone.
- **Fix.** The original's entry notes the files that get text under its name or in a copy of it. They get its restrictions, as a guess, when it is deleted.
- **Test.** `TestAFileThatIsConvertedAndLaterDeletedHasMoved`.
- **Cost.** The field `heirs` in the register. Until the original goes, its successor is a copy, with restrictions of its own.
