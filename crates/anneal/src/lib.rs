//! The annealing of one window, and the trimming of its proof.
