# A bound tick or date served its old value

- **Found by** a check of the fix for bound text, which a model ran.
- **It showed** as "Flood is covered: ☒" where readers see an empty box.
- **Cause.** Only text and choices were compared with their data, and only within paragraphs.
- **Fix.** Every bound control but a picture is compared, each kind in its own form, also where it lies around a cell or a row. A date may differ by 14 hours,
  since document systems store a local midnight in UTC.
- **Test.** `TestWordLeavesOutAValueThatIsOutOfDate`.
- **Cost.** Such a sentence is left out until the file is saved in Word again. The new value isn't rendered, since that needs Word's date formats.
