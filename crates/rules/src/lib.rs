//! Rule libraries: format, soundness check, generator and importers.
