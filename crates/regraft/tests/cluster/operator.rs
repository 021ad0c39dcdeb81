//! The operator's steps, done as the manual gives them.
