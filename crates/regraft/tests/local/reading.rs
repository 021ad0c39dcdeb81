//! A result means what its input meant, and runs where it ran.
