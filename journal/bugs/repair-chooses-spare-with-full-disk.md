# Repair chose a spare whose disk was full

- **Found by** an independent check of the core, run by a model.
- **It showed** as a voter that never caught up, beside a free spare with room.
- **Cause.** A spare only had to answer.
- **Fix.** Its status must also show a disk that has room and does not hang.
- **Test.** `TestASpareWithAFullDiskIsPassedOver`.
