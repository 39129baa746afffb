# A burst that hides in the client

**Problem.** [At full size](where-the-time-goes.md), a burst from a plain HTTP/1.1 client got 21% and 28% of capacity inside 1 s, and the drivers ran out of sockets.

**Cause.** Such a client has one request on a connection. The rest wait at its end, and it dials for each. So the gateway saw only what it freed connections for, and took that for callers who wait.

**Rule.** New connections count as demand, and a caller that dials is refused without delay.
