# Markdown prose was cut

Found by a model that tested the file readers with the script `markdown-prose-is-cut`. A placeholder such as `<title>` cost the rest of the file, and two ranges such as `3~5` their sentence.

**Cause.** Every unclosed hiding tag ran to the end, and every pair of single tildes was doubted.

**Fix.** A bare inline tag that is never closed costs only the rest of its paragraph, but for `<s>`, `<strike>` and `<script>`. Single tildes that open within a word are text.

**Test.** `TestMarkdownKeepsRangesAndWhatFollowsAPlaceholder`.

**Cost.** A viewer that passes such a tag on, or strikes within words, shows less than is served.
