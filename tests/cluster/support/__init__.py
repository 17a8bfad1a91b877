"""Helpers for tests with real node processes."""
