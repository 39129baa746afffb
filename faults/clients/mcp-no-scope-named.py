"""MCP: a token needs a scope, but neither the challenge nor the metadata names one, so sign-in fails. It has no
control.
"""

from reports import mcp_no_scope_named

mcp_no_scope_named()
