"""Checks tiertrack's promises from outside, through only its command line and HTTP.

`drive` runs a real network under uneven load and faults, and writes a record. `judge` reads nothing but that record.
"""
