"""Writes vectors for comparing searches of long vectors. See docs/reference/long-vectors.md.

usage: data.py DIR SET [TEXT_DIR...]

DIR/SET.base.f16 gets a million rows of 768 little-endian float16s, or as many as ROWS and DIMENSIONS in the environment
say. DIR/SET.questions gets each kind of question for each kind of user: see questions.py. Half of the usual ones are
drawn as rows are. In the sets `modelled` and `text`, the others are further from their answers, and unlike any row.
The sets are:

uniform    Random directions.
clustered  2,000 topics of uneven size, with as much noise as topic.
modelled   Shaped like a language model's: a curved surface of 32 dimensions with overlapping topics, variances that
           fall as a power law, and a common mean.
text       Latent semantic analysis of the source files under TEXT_DIR, in passages. Rows keep the files' order.
"""

import os
import pathlib
import re
import sys
from collections.abc import Callable, Iterator

import numpy as np
import questions
from questions import Floats, unit

D, ROWS = int(os.environ.get("DIMENSIONS", 768)), int(os.environ.get("ROWS", 1_000_000))
QUERIES, BLOCK = 2000, 20_000
rng = np.random.default_rng(int(os.environ.get("SEED", 1)))

# A set is its rows, in blocks, and its usual queries.
Set = tuple[Iterator[Floats], Floats]


def gauss(*shape: int) -> Floats:
    return rng.standard_normal(shape, dtype=np.float32)


def zipf(count: int) -> Floats:
    weights = np.arange(1, count + 1) ** -0.8
    return weights / float(weights.sum())


def drawn(draw: Callable[[int], Floats], draw_unlike: Callable[[int], Floats]) -> Set:
    queries = draw(QUERIES)
    queries[1::2] = draw_unlike(QUERIES // 2)
    return (draw(BLOCK) for _ in range(ROWS // BLOCK)), queries


def uniform() -> Set:
    def draw(n: int) -> Floats:
        return gauss(n, D)

    return drawn(draw, draw)


def clustered() -> Set:
    centres = unit(gauss(2000, D))

    def draw(n: int) -> Floats:
        chosen: Floats = centres[rng.choice(len(centres), n, p=zipf(len(centres)))]
        return chosen + unit(gauss(n, D))

    return drawn(draw, draw)


def modelled() -> Set:
    inner = 32
    topics = 0.8 * gauss(40, inner)[rng.choice(40, 3000)] + 0.6 * gauss(3000, inner)
    waves = unit(gauss(D, inner)).T * np.linspace(0.4, 1.6, D, dtype=np.float32)
    phases = rng.uniform(0, 2 * np.pi, D).astype(np.float32)
    spectrum = unit((np.arange(D, dtype=np.float32) + 8) ** -0.5)
    mean, gap, rotation = unit(gauss(D)), unit(gauss(D)), np.linalg.qr(gauss(D, D))[0]

    def draw(n: int, noise: float = 0.35, shift: float = 0.0) -> Floats:
        z = topics[rng.choice(len(topics), n, p=zipf(len(topics)))] + 0.75 * gauss(n, inner)
        x = unit(np.cos(z @ waves + phases) * spectrum) + noise * unit(gauss(n, D) * np.sqrt(spectrum))
        turned: Floats = (x + 0.7 * mean + shift * gap) @ rotation
        return turned

    return drawn(draw, lambda n: draw(n, noise=1.0, shift=0.5))


def passages(folders: list[str]) -> Iterator[str]:
    """Yields distinct passages of 48 words."""
    seen = set()
    for folder in folders:
        for path in sorted(pathlib.Path(folder).rglob("*")):
            if path.suffix not in (".go", ".py", ".md", ".txt", ".rst", ".h", ".c") or not path.is_file():
                continue
            words = re.findall("[A-Z]?[a-z]{2,}", path.read_text(errors="ignore")[:100_000])
            for at in range(0, len(words) - 47, 48):
                passage = " ".join(words[at : at + 48]).lower()
                if len(set(passage.split())) > 12 and hash(passage) not in seen:
                    seen.add(hash(passage))
                    yield passage


def text() -> Set:
    from sklearn.decomposition import TruncatedSVD
    from sklearn.feature_extraction.text import TfidfVectorizer

    found = list(passages(sys.argv[3:]))
    if len(found) < ROWS + QUERIES:
        sys.exit(f"only {len(found)} passages: give more folders")
    order = rng.permutation(len(found))
    asked = [found[i] for i in order[:QUERIES]]
    asked[1::2] = [" ".join(passage.split()[:8]) for passage in asked[1::2]]
    rows = [found[i] for i in np.sort(order[QUERIES : QUERIES + ROWS])]
    words = TfidfVectorizer(max_features=30_000, sublinear_tf=True, dtype=np.float32)
    model = TruncatedSVD(D, n_iter=2, random_state=1).fit(words.fit_transform(rows[::10]))
    project = model.components_.T @ np.linalg.qr(gauss(D, D))[0]

    def embed(texts: list[str]) -> Floats:
        projected: Floats = words.transform(texts) @ project
        return projected + 1e-4 * gauss(len(texts), D)

    return (embed(rows[at : at + BLOCK]) for at in range(0, ROWS, BLOCK)), embed(asked)


if __name__ == "__main__":
    name = sys.argv[2]
    blocks, queries = {f.__name__: f for f in (uniform, clustered, modelled, text)}[name]()
    stem = os.path.join(sys.argv[1], name)
    rows = np.empty((ROWS, D), "<f2")
    for i, block in enumerate(blocks):
        rows[i * BLOCK : (i + 1) * BLOCK] = unit(block)
    questions.write(stem + ".questions", rows, unit(queries), rng)
    rows.tofile(stem + ".base.f16")
