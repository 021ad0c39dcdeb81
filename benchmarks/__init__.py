"""Benchmarks of the `regraft` program. Each module says how it is run."""
