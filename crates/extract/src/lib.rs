//! Selection, cycle refusal and tiles.
