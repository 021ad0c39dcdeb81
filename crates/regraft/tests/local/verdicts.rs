//! `verify` and `explain` give a verdict on any file.
