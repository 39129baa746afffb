# The embedding endpoint

What it says of bad vectors and long texts is outdated: see embedding-faithfully.md.

**Library.** OpenAI's Go SDK is large, and has a default URL and key in the environment, which must not exist here. The
call is one small JSON request, so it is written out, with `cenkalti/backoff` for the repeats. The limits are those of the
API's reference as quoted by several clients: 2,048 inputs, 300,000 tokens, and 8,192 tokens an input. Counting bytes
keeps within them with no tokenizer, at the price of splitting some texts that would have fitted. It has been run only
against the stand-in in `lab/embedtest`.

**Errors repeat none of the service's words**, since a 401 quotes the key and a 400 may quote the text. The body is only
matched for causes: quota, size, or a parameter that the model doesn't take.

**Where it waits.** A put embeds after its plan, so a load sends nothing that is unchanged or held back, and before it
reads the staging epoch, which a slow service would outlast. The request itself is never changed, so its fingerprint is
the same on a repeat. Asking the store first whether the id is used would spare the second call, but the repeat must be
able to restore lost copies of the content, and for that needs the vectors.

**A chunk without a vector, where nothing embeds.** Refusing it would stop a folder of text from being imported for
keyword search, and a zero vector would fill short answers with noise. It is stored, and no vector search returns it.

**Found by the first test on a cluster.** `AwaitIndex` waits by searching for the word "import", which went to the
service, and would have failed every import while that was down. It now searches by keyword.
