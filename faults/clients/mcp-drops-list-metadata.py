"""S8: MCP leaves lists out of the metadata of its results. It has no control."""

from reports import mcp_drops_list_metadata

mcp_drops_list_metadata()
