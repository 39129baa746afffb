"""Learns vectors of 64 dimensions from real text, with fastText.

usage: learn.py DIR

It needs NumPy, and Debian's fasttext, dict-gcide, dict-foldoc, wordnet-base, perl-doc and linux-doc. It writes
DIR/learned.{base,query}.{txt,f32}: a passage a line, and its unit vector. Passages overlap by half, as chunks do.
The queries are of four kinds, in equal parts: passages that are not in the base, a few rare words, halves of two
passages, and passages spelt backwards.
"""

import collections
import glob
import gzip
import random
import re
import subprocess
import sys
from pathlib import Path

import numpy as np

SOURCES = [
    "/usr/share/dictd/*.dict.dz",
    "/usr/share/wordnet/data.*",
    "/usr/share/perl/*.*.*/pod/*.pod",
    "/usr/share/doc/linux-doc-*/Documentation/**/*.gz",
]
PASSAGE_WORDS, QUERIES_OF_A_KIND = 12, 200

Words = list[str]


def read_words() -> Words:
    words: Words = []
    for path in (path for pattern in SOURCES for path in sorted(glob.glob(pattern, recursive=True))):
        with (gzip.open if path.endswith(("gz", "dz")) else open)(path, "rt", errors="ignore") as file:
            words += map(sys.intern, re.findall("[a-z]{2,}", file.read().lower()))
    return words


def make_queries(rng: random.Random, held_out: list[Words], words: Words) -> list[Words]:
    rare = [word for word, count in collections.Counter(words).items() if 5 <= count <= 200]
    half = PASSAGE_WORDS // 2
    return (
        held_out
        + [rng.sample(rare, rng.randint(1, 3)) for _ in held_out]
        + [passage[:half] + rng.choice(held_out)[half:] for passage in held_out]
        + [[word[::-1] for word in passage] for passage in held_out]
    )


def embed(model: Path, stem: Path, passages: list[Words]) -> None:
    text = Path(f"{stem}.txt")
    text.write_text("".join(" ".join(passage) + "\n" for passage in passages))
    command = ["fasttext", "print-sentence-vectors", f"{model}.bin"]
    with text.open() as lines, subprocess.Popen(command, stdin=lines, stdout=subprocess.PIPE) as fasttext:
        assert fasttext.stdout is not None
        vectors = np.loadtxt(fasttext.stdout, dtype=np.float32)
    (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).tofile(f"{stem}.f32")


def main(out: Path) -> None:
    rng, words = random.Random(1), read_words()
    corpus, model = out / "corpus.txt", out / "model"
    corpus.write_text("\n".join(" ".join(words[at : at + 200]) for at in range(0, len(words), 200)))
    options = "-dim 64 -epoch 2 -bucket 500000 -thread 4 -verbose 0".split()
    subprocess.run(["fasttext", "skipgram", "-input", corpus, "-output", model, *options], check=True)
    passages = [words[at : at + PASSAGE_WORDS] for at in range(0, len(words) - PASSAGE_WORDS, PASSAGE_WORDS // 2)]
    held_out = [passages.pop(rng.randrange(len(passages))) for _ in range(QUERIES_OF_A_KIND)]
    embed(model, out / "learned.base", passages)
    embed(model, out / "learned.query", make_queries(rng, held_out, words))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
