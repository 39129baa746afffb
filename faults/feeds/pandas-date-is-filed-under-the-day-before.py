"""A date column from pandas is served and filtered as the day before, for an operator east of Greenwich, or in London
in summer.

pandas keeps dates as midnights with no zone. `import --metadata loss` refuses those until it gets --zone. With
Europe/London, the loss of 2026-07-01 becomes "2026-06-30T23:00:00Z": a search for losses from 2026-07-01 on misses
it, and one up to 2026-06-30 finds it. A DATE column keeps its day under the same --zone (CONTROL=1), as does the
text of a JSON line.

Promise: S12, narrowly: the instant is right, but a filter's dates are UTC, and nothing warns of it. Cause:
ingest/source/metadata.go valueSpellerFor turns a time with no zone into UTC.
"""

import base64
import os
import zlib

from lib import ROOT, Cluster, add, finish, port, say

PANDAS = "eNptUs1qwkAQXoMNUjyVbshCkFwMFNRaqYcWLxOjVqpoBSv2UtK4RCH+NKa19NZ7H6KP0efqE3RnU40Fh2R295tvvplZtg+DC0pojuYKVBEblaoGIUTBP3UkvBe4s7kINGnzAIMJP3IjHpp8ITyfmNGUmx4PAjcsCbJBjQNZxPQfP4YqoWnWqRJdXXtTPnepALJ5RVdmkzzpIFse0xF/i7ZAGoFguV7nTzufJ0aBoGkKM1jNIgbNsrxKGCpQgWqO5liZtiHKE6qQmnbMVGbJHvbIUl/SAy2wOnv0yj96+o+O1SXd1mzrO5Xwz7Zs7SelKVZGLIQZehYGg97oOp5R/1LO0a4A7Q5iuwXYgO1DE8CHui8x2wbo4qYO0JZAskIcssu46+2k6kuUxkB9KkEv4UtroHtqXb17G8B6Qm+Ma2y+M97m2wOJjA/lT1r3lxN5dLrIF+AQ+xY6NziHbGaX1GjKpLhII5HCUezVQ6zfSK4CgOjmyg2fX3hU9FarohuGy435ysP1bLkwK9VSuVRmNfEY4o844sb74hH/AtmajzI="
DATE = "eNptkt9KAkEUxsehlggvnWUHltgbF4I0k7pQhDjrn5KUTCixu20dVFjT1i2jV+mmx+iZeorOmVW3wMPumdlvft85O8P0oH8mmDgSRyeC48QQhs0Y4/Rm9jEHoT+d4UJLtHYQEvPAj1XkqGfMauTEE+UEKgz9qIhwTuR2uD57jIk92blglrEMJmrmC4OJbJ5bfDrKsw6R+nMvVu/xRuAkhPPlMp/thCiYXNqy5jJbZGXeYJLMAlWzYTbcg7aNXdHEauahNKSrW/+BdWmNh2bodv7g5X84X+PUWONVs+p+Z1L+eEObPxmTuwc4MGlbWej3bwfVZHvWFz+lqADFHSRxA7ACbwwtgDHUx1rzPIAuTeoAbS2kIyRLXolmt9tS9TmVpoV6AgUpr6NJ6emq8hGsgPphvSGN62gMN36vr4XhLv/o6uF8lPBd4lG8p//GOte0D/0zW1OzpU1Jk2ZairbiLR6T+s30KACY5Sz86OVVxYVgsSj4UTRfOW8qWk7nz075olgqlmQN70HysEs88R7e3V9yZY1U"
with open(ROOT + "/claims.parquet", "wb") as f:
    f.write(zlib.decompress(base64.b64decode(DATE if os.environ.get("CONTROL") else PANDAS)))
c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:claim", "viewer", "user:ana"))
say(c.cli("import", ROOT + "/claims.parquet", "--metadata", "loss", "--zone", "Europe/London").text)


def found(**condition):
    return bool(c.call("SearchService/Search", {"user": "ana", "where": {"loss": condition}}).get("results"))


assert found(exists=True)
july, june = found(gte="2026-07-01"), found(lte="2026-06-30")
finish(
    june or not july,
    f"the loss of 1 July is {c.get('ana', 'claim')['document']['metadata']['loss']}; found from July on: {july}; up to June: {june}",
)
