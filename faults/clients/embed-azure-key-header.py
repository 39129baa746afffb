"""docs/embedding-endpoint.md promises any service with this API. One that takes its key in `api-key` is refused. It has
no control.
"""

from reports import embed_azure_key_header

embed_azure_key_header()
