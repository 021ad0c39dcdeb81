//! Rewrites, diffs, IDs, compatibility, merge and fold.
