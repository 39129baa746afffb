"""The kinds of question on which a search of long vectors must keep its recall.

Most kinds plant their answers where no summary of the other rows would look for them:

usual       A query of the set.
rare        About a subject that only ten rows have.
mixed       About such a subject and a common topic.
aside       About a subject that ten rows mention beside their own topics.
hiddenN     A usual query, with N rows that only just win, and are otherwise about other topics.
duplicates  The same, with ten near-duplicates.

A file has, for each question: "USER KIND" in 32 bytes, the vector and the tenth best score as float32s, the number of
visible runs, and the start and end of each, as uint32s.
"""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

USERS = {"contractor": 0.0005, "staff": 0.03, "manager": 0.17, "auditor": 1}
KINDS = ["usual", "rare", "mixed", "aside", "hidden1", "hidden2", "hidden10", "duplicates"]
EACH, RUN, K = 100, 256, 10

Floats: TypeAlias = NDArray[np.floating[Any]]


def unit(x: Floats) -> Floats:
    x = np.asarray(x, np.float32)
    lengths: Floats = np.maximum(np.linalg.norm(x, axis=-1, keepdims=True), 1e-20)
    return x / lengths


def apart(v: Floats, other: Floats) -> Floats:
    return unit(v - (v @ other) * other)


class Question:
    def __init__(self, user: str, kind: str, rows: Floats, usual: Floats, rng: np.random.Generator) -> None:
        self.user, self.kind, self.rows, self.rng = user, kind, rows, rng
        runs = len(rows) // RUN
        self.visible = np.sort(rng.choice(runs, max(1, round(runs * USERS[user])), replace=False))
        sample = unit(rows[rng.choice(len(rows), 1200)])
        self.topic = unit(sample[np.argsort(sample @ usual)[-6:]].sum(axis=0))
        self.subject = self.near(0, 1)
        self.vector = {
            "rare": self.near(self.subject, 0.6),
            "mixed": unit(self.subject + 0.6 * self.topic),
            "aside": self.near(self.subject, 0.3),
        }.get(kind, usual)
        self.best: Floats = np.empty(0)  # its K best scores, from the top

    def near(self, v: Floats | float, noise: float) -> Floats:
        return unit(v + noise * unit(self.rng.standard_normal(self.rows.shape[1])))

    def any_row(self) -> Floats:
        return unit(self.rows[self.rng.integers(len(self.rows))])

    def hidden(self, rank: int) -> Floats:
        """Returns a row that just beats the one at a rank, with as little of the topic as that allows."""
        score, own = self.best[rank] + 0.003 + 0.01 * self.rng.random(), apart(self.vector, self.topic)
        for on_topic in np.arange(0.28, 1, 0.01):
            on_own = (score - on_topic * (self.vector @ self.topic)) / (self.vector @ own)
            if (left := 1 - on_own**2 - on_topic**2) > 0:
                rest = apart(apart(self.any_row(), self.topic), own)
                row: Floats = on_topic * self.topic + on_own * own + left**0.5 * rest
                return row
        return self.vector

    def answers(self) -> list[Floats]:
        if self.kind in ("rare", "mixed"):
            return [self.near(self.subject, 0.6) for _ in range(K)]
        if self.kind == "aside":
            return [self.near(unit(self.subject + self.any_row()), 0.3) for _ in range(K)]
        if self.kind == "duplicates":
            row = self.hidden(0)
            return [self.near(row, 0.01) for _ in range(K)]
        count = int(self.kind.removeprefix("hidden")) if self.kind != "usual" else 0
        return [self.hidden(K - count) for _ in range(count)]

    def encode(self) -> bytes:
        runs = np.stack([self.visible * RUN, (self.visible + 1) * RUN], axis=1).astype("<u4")
        numbers = np.append(self.vector, self.best[-1]).astype("<f4")
        name = f"{self.user} {self.kind}".encode().ljust(32, b"\0")
        return b"".join([name, numbers.tobytes(), len(runs).to_bytes(4, "little"), runs.tobytes()])


def grade(asked: list[Question], rows: Floats) -> None:
    """Gives each question its exact best scores."""
    vectors, step = np.stack([q.vector for q in asked]), 32
    visible = np.zeros((len(asked), len(rows) // RUN), bool)
    best = np.full((len(asked), K), -2, np.float32)  # in rising order
    for i, q in enumerate(asked):
        visible[i, q.visible] = True
    for first in range(0, visible.shape[1], step):
        seen = visible[:, first : first + step]
        scores = (vectors @ unit(rows[first * RUN :][: seen.shape[1] * RUN]).T).reshape(len(asked), -1, RUN)
        for i, run in zip(*np.nonzero(seen & (scores.max(axis=2) > best[:, :1])), strict=True):
            best[i] = np.sort(np.append(best[i], scores[i, run]))[-K:]
    for q, scores in zip(asked, best, strict=True):
        q.best = scores[::-1]


def write(path: str, rows: Floats, queries: Floats, rng: np.random.Generator) -> None:
    """Plants the questions' answers in rows, and writes the questions."""
    asked = [
        Question(user, kind, rows, rng.choice(queries), rng) for user in USERS for kind in KINDS for _ in range(EACH)
    ]
    grade(asked, rows)
    for q in asked:
        for row in q.answers():
            rows[rng.choice(q.visible) * RUN + rng.integers(RUN)] = row
    grade(asked, rows)
    with open(path, "wb") as out:
        out.writelines(q.encode() for q in asked)
