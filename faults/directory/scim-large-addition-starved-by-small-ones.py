"""L1; docs/integrating.md: members change 500 to a step. A directory adds 6,000 members to a group while it also adds
single ones, ten a second. Nothing is removed, yet the large request gets 503 on every try. With CONTROL=1 the single
ones join another group.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from lib import finish, say
from scim_rig import CONTROL, group, scim, user

with ThreadPoolExecutor(8) as pool:
    ids = list(pool.map(lambda i: user(f"u{i}"), range(6200)))
staff, other, done = group("staff"), group("other"), threading.Event()


def join(group_id, members):
    return scim(
        "PATCH",
        "/Groups/" + group_id,
        {"Operations": [{"op": "add", "path": "members", "value": [{"value": i} for i in members]}]},
    )


def trickle():
    for id in ids[6000:]:
        join(other if CONTROL else staff, [id])
        if done.wait(0.1):
            return


thread = threading.Thread(target=trickle)
thread.start()
for _ in range(5):
    status, body = join(staff, ids[:6000])
    say(status, body.get("detail", "")[:200])
    if status < 300:
        break
done.set()
thread.join()
finish(status >= 300, f"the last of up to five tries gave {status}")
