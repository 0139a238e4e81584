"""Consentry: contract-gated joint analyses across independent institutions."""
