"""Runs a large fleet on many machines, and shows where the time goes. See docs/lab.md."""
