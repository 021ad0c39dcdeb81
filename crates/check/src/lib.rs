//! The checker of proofs and selections.
