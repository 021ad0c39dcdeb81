//! The ways in which the releases have lowered a file.

/// Which releases a file is lowered like, oldest first. Each gives the file's meaning, but in other gates
/// and fences for a few files, and a proof starts from those of the release that made it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Era {
    /// Up to `e74ece1`. As in the next, and:
    ///
    /// - A call of a gate with the name of some bits is a fence.
    /// - A gate such as `h_custom` is the file's own, and only a kept gate takes a name from another.
    /// - A standard gate is that on whatever pairs the file defines it.
    /// - A file whose names Braket resolves in its own way is a standard one.
    First,
    /// Up to `a729cc34`, and for the last two points up to `bfebd4b7`. No file is touched by both kinds.
    ///
    /// - Quantinuum's `cp` and its like are lowered. A file is still read so if it cannot be routed with
    ///   those calls as they are.
    /// - A file with no version line is OpenQASM 2 if it can be, whatever it includes.
    /// - Qibo's `cu3` is lowered.
    /// - All constants and bits are declared at the top.
    Second,
    /// Up to 0.3.0: no block is a body, so each statement that has blocks is one fence. A file is still read so if
    /// its qubits are to be moved.
    Third,
    /// 0.4.0: a subroutine is a body whoever calls it, and only a pragma of exactly three words makes a box verbatim.
    Fourth,
    /// This release.
    #[default]
    Current,
}
