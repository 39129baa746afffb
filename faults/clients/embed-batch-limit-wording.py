"""docs/embedding-endpoint.md: whatever the service calls too large is halved. A limit of 100 inputs, in other words,
fails the put for good. It has no control.
"""

from reports import put_through, vectors

put_through(
    lambda h, ask: (
        (
            400,
            [
                {
                    "error": {
                        "code": 400,
                        "message": "at most 100 requests can be in one batch",
                        "status": "INVALID_ARGUMENT",
                    }
                }
            ],
        )
        if len(ask["input"]) > 100
        else (200, vectors(ask))
    ),
    101,
)
