//! The output folder holds only checked results, and loses nothing of the user's.
