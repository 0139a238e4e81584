"""The typed forms of a query: expressions, relations, plans and stages."""
