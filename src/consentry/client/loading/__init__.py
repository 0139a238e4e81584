"""Converts files, data frames and PostgreSQL queries to table parts, and uploads them."""
