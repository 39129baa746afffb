"""docs/embedding-endpoint.md promises any service with this API. One that leaves out an `index` of 0 is refused. It has
no control.
"""

from reports import embed_index_zero_omitted

embed_index_zero_omitted()
