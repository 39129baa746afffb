# Black text on a black gradient was served beside an icon

Found by an independent check of loads, run by a model.

**How it showed.** So was text on a tiled gradient, or on a `-webkit-gradient`.

**Cause.** Any picture counted as a ground, any thin layer as a line, and `from()` and `to()` as no colours.

**Fix.** A picture is a ground only if it repeats or covers, and a layer is a line only if it isn't tiled. The old stops are read.

**Test.** `TestHTMLDoubtsTextUnderAStyleThatItCannotEvaluate`.
