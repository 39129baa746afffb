# An empty element swallowed text

- **Found by** the check of file readers, which a model ran.
- **It showed** after `<script/>` in an `.xhtml` file.
- **Cause.** XHTML was parsed as HTML.
- **Fix.** Empty elements get end tags first. See [the options](../what-a-reader-sees.md).
- **Test.** `TestXHTMLHasEmptyElements`.
- **Cost.** The page is parsed twice.
