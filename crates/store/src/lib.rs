//! The replica as a state machine without I/O, and its disk.
