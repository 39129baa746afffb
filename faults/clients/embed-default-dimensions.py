"""Without `--dimensions`, a model of 1,024 dimensions is cut to 64, and nothing says so. It has no control."""

from reports import embed_default_dimensions

embed_default_dimensions()
