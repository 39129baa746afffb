"""I4, E7: under a quota of tokens a minute an import never ends, and pays for the same vectors again and again. It has
no control.
"""

from reports import embed_quota_livelock

embed_quota_livelock()
