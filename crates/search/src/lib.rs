//! The search of one tile: first pass, windows and reuse.
