"""I4, E7: with a service that embeds ten texts a second, an import fails at every try. It has no control."""

from reports import embed_slow_service

embed_slow_service()
