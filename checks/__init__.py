"""Checks regraft's promises from outside, through its documented command line alone."""
