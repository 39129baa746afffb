# kept-versions-block-puts-after-going-back

**Found by** an independent check, which a model ran. It is the same bug as [keep-superseded-refuses-repair-put](keep-superseded-refuses-repair-put.md).
