//! Gates, exact angles and OpenQASM.
