"""A column that --ignore-column passes over says in words when a grant ends, with no year or whole date. The grant is
loaded, and lasts for good. CONTROL=1 writes the date in full, which is refused.
"""

import os

from lib import Cluster, doc, finish, port, say, write

c = Cluster(port(12500), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
end = "3 March 2020" if os.environ.get("CONTROL") else "last Friday"
c.put(doc("bid", "The sealed bid."))
rules = write("rules.csv", f"object,relation,subject,note\ndoc:bid,viewer,user:carl,only until {end}\n")
say(c.cli("import", rules, "--ignore-column", "note", check=False).text)
reads = c.sees("carl", "bid")
finish(reads, f"carl, whose grant has ended, reads the document: {reads}")
