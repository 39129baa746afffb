"""An assistant that searches, cites, and rechecks everything just before it shows it.

    PICKET_KEY=$(cat picket-demo/keys/admin.key) python examples/assistant.py http://127.0.0.1:7400 ana

Type a question, or "history". Retract a document meanwhile, and its answers are withdrawn.
"""

import os
import sys
from dataclasses import dataclass

import picket


@dataclass
class Answer:
    text: str
    sources: list[picket.Citation]


def compose(found: picket.Results) -> Answer:
    """Quotes the passages. A language model would write from them here, which takes long enough for access to end."""
    # They are cited by id, since a title can be retracted while its passage stands.
    quotes = [f"{r.text} [{r.citation.document_id}, version {r.citation.version}]" for r in found]
    return Answer("\n".join(quotes) or "I found nothing.", [result.citation for result in found])


def main(url: str, user: str) -> None:
    history: list[Answer] = []
    with picket.Client(url, os.environ["PICKET_KEY"]) as client:
        for line in sys.stdin:
            if not (question := line.strip()):
                continue
            if question != "history":
                history.append(compose(client.search(question, user=user, limit=3)))
            for answer in history if question == "history" else history[-1:]:
                stands = all(client.check(answer.sources, user=user))
                print(answer.text if stands else "This answer is withdrawn: its sources have changed.")


if __name__ == "__main__":
    main(*sys.argv[1:])
